"""Installs the package in new virtual environments, and uses it outside the checkout."""

import os
import re
import shutil
import subprocess
import sys

from support.local_cluster import REPOSITORY

FIRST_EXAMPLE = (REPOSITORY / "docs/python.md").read_text().split("```python\n")[1].partition("```")[0]
# What every manylinux system provides.
SYSTEM_LIBRARIES = {"libc", "libgcc_s", "libm", "libresolv", "libstdc++", "libz"}


def run_command(*arguments, **options):
    process = subprocess.run(arguments, capture_output=True, text=True, **options)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def install_package(requirement, directory, **variables):
    """Returns the new virtual environment."""
    # ccache finds the objects of the checkout's build if the paths are relative.
    compiler = {"CXX": "c++", "CMAKE_CXX_COMPILER_LAUNCHER": "ccache", "CCACHE_NOHASHDIR": "1"}
    variables |= {"CCACHE_BASEDIR": str(directory), "TMPDIR": str(directory)}
    environment = directory / "environment"
    run_command(sys.executable, "-m", "venv", environment)
    run_command(
        environment / "bin/pip", "install", requirement, cwd=directory, env=compiler | os.environ | variables
    )
    return environment


def check_installation(environment, search_path):
    (package,) = environment.glob("lib/*/site-packages/batchstore")
    listing = run_command("ldd", *package.glob("bin/*"), *package.glob("*.so"))
    libraries = re.findall(r"(\S+)\.so\S* => (\S+)", listing)
    assert {name for name, path in libraries if not path.startswith(str(environment))} <= SYSTEM_LIBRARIES
    # TensorFlow exports the first two, and conda's libstdc++ may lack the third.
    symbols = run_command("nm", "--dynamic", *package.glob("*.so"), *package.parent.glob("batchstore.libs/*"))
    assert not re.findall(r" (?:_ZN6google8protobuf|SSL_)\S*|\S*GLIBCXX_3\.4\.[3-9]\d", symbols)
    options = {"cwd": environment, "env": {"PATH": search_path}}
    assert run_command(environment / "bin/python", "-c", FIRST_EXAMPLE, **options) == "[2. 1. 0. 2.]\n"
    assert '"n":7' in run_command(
        environment / "bin/batchstore", "code", "info", "simplex7", "--json", **options
    )
    shutil.rmtree(environment)


def make_incompatible_conda_environment(prefix):
    """Returns the variables that activate an environment whose packages break any build that uses them."""
    for name in ("conda-meta", "bin", "lib/cmake/fmt"):
        (prefix / name).mkdir(parents=True)
    (prefix / "lib/cmake/fmt/fmt-config.cmake").write_text('message(FATAL_ERROR "found conda\'s fmt")')
    (prefix / "bin/protoc").symlink_to("/bin/false")
    return {"PATH": f"{prefix}/bin:{os.environ['PATH']}", "CONDA_PREFIX": str(prefix)}


def test_wheel_needs_no_system_package(tmp_path):
    wheels = list(REPOSITORY.glob("build/wheel/*.whl"))
    assert wheels, "expected the wheel that `./run test build_release` builds"
    environment = install_package(wheels[0], tmp_path)
    (notices,) = environment.glob("lib/*/site-packages/batchstore/THIRD_PARTY_NOTICES.txt")
    notice_lines = notices.read_text().splitlines()
    assert {"etcd-server", "libssl3", "libcurl4", "nanobind", "golang-go.uber-zap-dev"} <= set(notice_lines)
    check_installation(environment, search_path="")


def test_install_from_a_git_url_in_a_conda_environment(tmp_path):
    # A new repository, so that the test covers uncommitted changes and source archives too.
    repository = tmp_path / "repository.git"
    identity = ("-c", "user.name=test", "-c", "user.email=test@localhost", "-c", "commit.gpgsign=false")
    git = ("git", *identity, f"--git-dir={repository}", f"--work-tree={REPOSITORY}")
    run_command("git", "init", "--bare", repository)
    run_command(*git, "add", "--all", cwd=REPOSITORY)
    run_command(*git, "commit", "--message=Snapshot")
    variables = make_incompatible_conda_environment(tmp_path / "conda")
    check_installation(install_package(f"git+file://{repository}", tmp_path, **variables), os.environ["PATH"])


def test_build_failure_message_names_every_library():
    libraries = [
        name
        for path in REPOSITORY.glob("packages/build*.txt")
        for name in path.read_text().split()
        if name.endswith("-dev")
    ]
    message = (REPOSITORY / "pyproject.toml").read_text().partition("messages.after-failure")[2]
    assert [name for name in libraries if name not in message] == []
