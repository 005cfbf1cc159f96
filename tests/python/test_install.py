"""Installs the package in new virtual environments, and uses it outside the checkout."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import batchstore
import pytest
from support.local_cluster import REPOSITORY

MAIN_JOB = """
import batchstore, numpy as np
with batchstore.LocalCluster() as cluster:
    table = batchstore.connect(cluster.cluster_file).create_table("items", rows=10**6, dim=1024)
    table.put([7], np.ones((1, 1024)))
    table.add([7, 8], np.ones((2, 1024)))
    print(table.get([7, 8, 9, 7])[:, 0].tolist())
"""


def run_command(*arguments, **options):
    process = subprocess.run(arguments, capture_output=True, text=True, **options)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def check_installation(requirement, directory):
    # ccache finds the objects of the checkout's build if the paths are relative.
    compiler = {"CXX": "c++", "CMAKE_CXX_COMPILER_LAUNCHER": "ccache", "CCACHE_NOHASHDIR": "1"}
    environment = {**compiler, **os.environ, "CCACHE_BASEDIR": str(directory), "TMPDIR": str(directory)}
    programs = directory / "environment/bin"
    run_command(sys.executable, "-m", "venv", programs.parent)
    run_command(programs / "pip", "install", requirement, cwd=directory, env=environment)
    assert run_command(programs / "python", "-c", MAIN_JOB, cwd=directory) == "[2.0, 1.0, 0.0, 2.0]\n"
    assert '"n":7' in run_command(
        programs / "batchstore", "code", "info", "simplex7", "--json", cwd=directory
    )
    shutil.rmtree(programs.parent)


def test_install_from_a_wheel(tmp_path):
    wheels = list(REPOSITORY.glob("build/wheel/*.whl"))
    assert wheels, "expected the wheel that `./run test` builds: pip wheel --no-deps -w build/wheel ."
    check_installation(wheels[0], tmp_path)


def test_install_from_a_git_url(tmp_path):
    # A new repository, so that the test covers uncommitted changes and source archives too.
    repository = tmp_path / "repository.git"
    identity = ("-c", "user.name=test", "-c", "user.email=test@localhost", "-c", "commit.gpgsign=false")
    git = ("git", *identity, f"--git-dir={repository}", f"--work-tree={REPOSITORY}")
    run_command("git", "init", "--bare", repository)
    run_command(*git, "add", "--all", cwd=REPOSITORY)
    run_command(*git, "commit", "--message=Snapshot")
    check_installation(f"git+file://{repository}", tmp_path)


@pytest.mark.parametrize(
    ("pattern", "library"), [("_native*.so", b"libsodium"), ("bin/batchstore", b"libcurl")]
)
def test_missing_library_names_the_debian_packages(tmp_path, pattern, library):
    (binary,) = shutil.copytree(Path(batchstore.__file__).parent, tmp_path / "batchstore").glob(pattern)
    missing_library = library[:-1] + b"_"
    binary.write_bytes(binary.read_bytes().replace(library + b".so", missing_library + b".so"))
    command = [sys.executable, "-c", "from batchstore._command import main; main()"]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True)
    assert process.returncode == 1
    assert missing_library in process.stderr
    assert library in process.stderr.partition(b"apt-get install")[2]


def test_build_failure_message_names_every_library():
    libraries = [
        name for name in (REPOSITORY / "packages/build.txt").read_text().split() if name.endswith("-dev")
    ]
    message = (REPOSITORY / "pyproject.toml").read_text().partition("messages.after-failure")[2]
    assert [name for name in libraries if name not in message] == []
