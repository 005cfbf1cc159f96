"""Makes a wheel self-contained: adds the shared libraries, and for distribution etcd and the notices."""

import importlib.metadata
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from elftools.elf.elffile import ELFFile
from elftools.elf.hash import ELFHashTable

ETCD = Path("/usr/bin/etcd")
HEADER_ONLY_PACKAGES = ("libcli11-dev", "nlohmann-json3-dev")
SYSTEM_LIBRARIES = ("libc.so.6", "libstdc++.so.6")
# GCC 12 gave this function a new version that threads can be cancelled in. The wheel cancels none.
WAIT_SYMBOL = "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE"
NEW_WAIT_VERSION, OLD_WAIT_VERSION = "GLIBCXX_3.4.30", "GLIBCXX_3.4.11"


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def unpack_wheel(wheel: Path, directory: Path) -> Path:
    run_command(sys.executable, "-m", "wheel", "unpack", "--dest", directory, wheel)
    (root,) = directory.iterdir()
    return root


def pack_wheel(root: Path, directory: Path) -> Path:
    directory.mkdir()
    run_command(sys.executable, "-m", "wheel", "pack", "--dest-dir", directory, root)
    (wheel,) = directory.iterdir()
    return wheel


def find_debian_packages(libraries: Iterable[Path]) -> set[str]:
    """Returns the owners of `libraries`, whose names contain auditwheel's hash."""
    patterns = ["*-linux-gnu/" + re.sub(r"-[0-9a-f]{8}(?=\.)", "", library.name) for library in libraries]
    return {line.partition(":")[0] for line in run_command("dpkg-query", "--search", *patterns).splitlines()}


def list_sources(package: str, fields: str) -> list[tuple[str, str]]:
    """Returns the names and versions of the source packages in the dpkg `fields` of `package`."""
    return re.findall(r"(\S+) \(= (\S+)\)", run_command("dpkg-query", "--show", "-f", fields, package))


def find_go_packages() -> set[str]:
    """Returns an installed package, and thus a copyright file, of each source that etcd links statically."""
    listing = run_command("dpkg-query", "--show", "-f", "${source:Package} ${Package} ${db:Status-Status}\n")
    packages = dict(re.findall(r"^(\S+) (\S+) installed$", listing, re.MULTILINE))
    sources = {name for name, _ in list_sources("etcd-server", "${Built-Using}")}
    if missing_sources := sorted(sources - packages.keys()):
        sys.exit(f"no copyright file is installed for {missing_sources}; install packages/wheel.txt")
    return {packages[source] for source in sources}


def list_defined_symbols(libraries: Iterable[str | Path]) -> set[str]:
    listing = run_command("nm", "--dynamic", "--defined-only", *libraries)
    return set(re.findall(r"^[0-9a-f]+ [^A] ([^@\s]+)", listing, re.MULTILINE))  # Type A names a version.


def rename_bundled_symbols(libraries: list[Path], binaries: list[Path], map_file: Path) -> None:
    """Otherwise a library loaded with RTLD_GLOBAL replaces them, as TensorFlow's protobuf and TLS do."""
    system_libraries = [run_command("c++", f"-print-file-name={name}").strip() for name in SYSTEM_LIBRARIES]
    names = list_defined_symbols(libraries) - list_defined_symbols(system_libraries)
    map_file.write_text("".join(f"{name} batchstore_{name}\n" for name in sorted(names)))
    run_command("patchelf", "--rename-dynamic-symbols", map_file, *binaries)


def list_libstdcxx_12_symbols(binary: Path) -> list[str]:
    """Returns the symbols that the libstdc++ of GCC 11 lacks."""
    return re.findall(r"(\S+)@GLIBCXX_3\.4\.[3-9]\d", run_command("nm", "--dynamic", binary))


def rebind_wait_symbol(binary: Path) -> None:
    """Binds WAIT_SYMBOL to its older version. Many conda environments have the libstdc++ of GCC 11."""
    content = binary.read_bytes()
    with binary.open("rb") as file:
        elf = ELFFile(file)
        requirements = elf.get_section_by_name(".gnu.version_r").data()
    new_hash, old_hash = (
        ELFHashTable.elf_hash(version).to_bytes(4, sys.byteorder)
        for version in (NEW_WAIT_VERSION, OLD_WAIT_VERSION)
    )
    content = content.replace(requirements, requirements.replace(new_hash, old_hash))
    binary.write_bytes(content.replace(NEW_WAIT_VERSION.encode(), OLD_WAIT_VERSION.encode()))


def format_debian_notice(package: str) -> str:
    sources = list_sources(package, "${source:Package} (= ${source:Version}), ${Built-Using}")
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


def bundle_wheel(wheel: Path, output_directory: Path, scratch_directory: Path, is_distributed: bool) -> str:
    """Returns the new wheel's file name. `is_distributed` needs Debian and packages/wheel.txt."""
    if is_distributed:
        root = unpack_wheel(wheel, scratch_directory / "plain")
        shutil.copy(ETCD, root / "batchstore/bin")
        wheel = pack_wheel(root, scratch_directory / "with_etcd")
    run_command(
        sys.executable, "-m", "auditwheel", "repair", "--wheel-dir", scratch_directory / "repaired", wheel
    )
    (wheel,) = (scratch_directory / "repaired").iterdir()
    root = unpack_wheel(wheel, scratch_directory / "bundled")
    libraries = list((root / "batchstore.libs").iterdir())
    binaries = [*libraries, *root.glob("batchstore/*.so"), root / "batchstore/bin/batchstore"]
    rename_bundled_symbols(libraries, binaries, scratch_directory / "symbols.map")
    for binary in binaries:
        symbols = list_libstdcxx_12_symbols(binary)
        if symbols == [WAIT_SYMBOL]:
            rebind_wait_symbol(binary)
        elif symbols and is_distributed:
            sys.exit(f"{binary.name} uses {symbols}; expected only what the libstdc++ of GCC 11 has")
    if is_distributed:
        packages = {
            "etcd-server",
            *HEADER_ONLY_PACKAGES,
            *find_go_packages(),
            *find_debian_packages(libraries),
        }
        (root / "batchstore/THIRD_PARTY_NOTICES.txt").write_text(format_notices(packages), "utf-8")
    wheel = pack_wheel(root, scratch_directory / "packed")
    shutil.copy(wheel, output_directory)
    return wheel.name
