"""Makes a wheel self-contained: adds etcd, the shared libraries and their notices. `./run wheel` calls it."""

import argparse
import importlib.metadata
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path

ETCD = Path("/usr/bin/etcd")
HEADER_ONLY_PACKAGES = ("libcli11-dev", "nlohmann-json3-dev")


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def unpack_wheel(wheel: Path, directory: Path) -> Path:
    run_command(sys.executable, "-m", "wheel", "unpack", "--dest", directory, wheel)
    (root,) = directory.iterdir()
    return root


def pack_wheel(root: Path, output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    run_command(sys.executable, "-m", "wheel", "pack", "--dest-dir", output_directory, root)


def find_debian_packages(libraries: Iterable[Path]) -> set[str]:
    """Returns the owners of `libraries`, whose names contain auditwheel's hash."""
    patterns = ["*-linux-gnu/" + re.sub(r"-[0-9a-f]{8}(?=\.)", "", library.name) for library in libraries]
    return {line.partition(":")[0] for line in run_command("dpkg-query", "--search", *patterns).splitlines()}


def format_debian_notice(package: str) -> str:
    fields = "${source:Package} (= ${source:Version}), ${Built-Using}"
    sources = re.findall(r"(\S+) \(= (\S+)\)", run_command("dpkg-query", "--show", "-f", fields, package))
    links = "".join(
        f"Source: https://sources.debian.org/src/{name}/{version}/\n" for name, version in sources
    )
    return links + "\n" + Path("/usr/share/doc", package, "copyright").read_text("utf-8")


def format_notices(packages: Iterable[str]) -> str:
    sections = {package: format_debian_notice(package) for package in sorted(packages)}
    (nanobind_license,) = (
        file for file in importlib.metadata.files("nanobind") or [] if file.match("licenses/LICENSE")
    )
    sections["nanobind"] = nanobind_license.read_text()
    for path in sorted(Path("/usr/share/common-licenses").iterdir()):
        if any(str(path) in text for text in sections.values()):
            sections[str(path)] = path.read_text("utf-8")
    introduction = "This wheel contains the following software, as built by Debian, and nanobind.\n"
    return introduction + "".join(f"\n{'=' * 80}\n{title}\n\n{text}" for title, text in sections.items())


def bundle_wheel(wheel: Path, output_directory: Path, scratch_directory: Path) -> None:
    root = unpack_wheel(wheel, scratch_directory / "plain")
    shutil.copy(ETCD, root / "batchstore/bin")
    pack_wheel(root, scratch_directory / "with_etcd")
    (wheel,) = (scratch_directory / "with_etcd").iterdir()
    run_command(
        sys.executable, "-m", "auditwheel", "repair", "--wheel-dir", scratch_directory / "repaired", wheel
    )
    (wheel,) = (scratch_directory / "repaired").iterdir()
    root = unpack_wheel(wheel, scratch_directory / "bundled")
    packages = {
        "etcd-server",
        *HEADER_ONLY_PACKAGES,
        *find_debian_packages((root / "batchstore.libs").iterdir()),
    }
    (root / "batchstore/THIRD_PARTY_NOTICES.txt").write_text(format_notices(packages), "utf-8")
    pack_wheel(root, output_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel", type=Path, help="a wheel that links to this Debian system's libraries")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch_directory:
        bundle_wheel(arguments.wheel, arguments.output_directory, Path(scratch_directory))


if __name__ == "__main__":
    main()
