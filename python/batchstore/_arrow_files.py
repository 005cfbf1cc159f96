"""Finds and opens Parquet and Arrow files, on the local file system or through fsspec."""

import contextlib
import fnmatch
import functools
import glob
import importlib
import os
import secrets
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path, PurePosixPath
from typing import Any, BinaryIO, NamedTuple

from batchstore._arguments import convert_path, is_url
from batchstore.errors import Error, InvalidArgumentError

StorageOptions = Mapping[str, Any] | None

ARROW_SUFFIXES = (".parquet", ".arrow", ".feather")


class InputFile(NamedTuple):
    name: str
    open_file: Callable[[], Any]  # Returns a seekable pyarrow.NativeFile.


def import_dependency(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ModuleNotFoundError as error:
        raise ModuleNotFoundError(
            f"this call needs {name} (pip install 'batchstore[parquet]'): {error}"
        ) from error


def has_arrow_suffix(path: object) -> bool:
    return isinstance(path, str | os.PathLike) and Path(path).suffix.lower() in ARROW_SUFFIXES


@contextlib.contextmanager
def name_file_in_errors(name: str) -> Iterator[None]:
    """pyarrow and each file system of fsspec have their own exception types."""
    try:
        yield
    except (Error, ImportError, MemoryError):
        raise
    except Exception as error:
        raise InvalidArgumentError(f"{name}: {type(error).__name__}: {error}") from error


def _resolve_url(url: str, storage_options: StorageOptions) -> tuple[Any, str]:
    options = {"use_listings_cache": False, **(storage_options or {})}  # An earlier listing may lack parts.
    file_system, path = import_dependency("fsspec").core.url_to_fs(url, **options)
    return file_system, path


def is_file_set(path: object) -> bool:
    """Directories, globs and URLs, of which only Parquet and Arrow are imported."""
    if not isinstance(path, str | os.PathLike) or Path(path).suffix.lower() in (".npy", ".safetensors"):
        return False
    return is_url(path) or Path(path).is_dir() or (glob.has_magic(str(path)) and not Path(path).exists())


def _is_hidden(name: str) -> bool:
    """Spark and Hadoop put _SUCCESS, _temporary/ and .crc files beside the parts."""
    return name.startswith(("_", "."))


def _is_data_path(path: str, pattern: str) -> bool:
    """A hidden name must match a component of `pattern` that is hidden too."""
    hidden_patterns = list(filter(_is_hidden, PurePosixPath(pattern).parts))
    return all(
        any(name == each or fnmatch.fnmatchcase(name, each) for each in hidden_patterns)
        for name in filter(_is_hidden, PurePosixPath(path).parts)
    )


def _walk_files(path: Path) -> Iterator[Path]:
    """Unlike rglob, it omits no linked or unreadable directory, and no broken link."""
    if not path.is_dir():
        yield path
        return
    for child in path.iterdir():
        if not _is_hidden(child.name):
            yield from _walk_files(child)


def _list_local_files(path: Path) -> list[InputFile]:
    matches = [str(path)] if path.exists() else glob.glob(str(path), recursive=True)  # noqa: PTH207
    names = {
        str(file) for match in matches if _is_data_path(match, str(path)) for file in _walk_files(Path(match))
    }
    open_file = import_dependency("pyarrow").OSFile
    return [InputFile(name, functools.partial(open_file, name)) for name in sorted(names)]


def _list_remote_files(url: str, storage_options: StorageOptions) -> list[InputFile]:
    file_system, pattern = _resolve_url(url, storage_options)
    paths = set()
    for match in file_system.glob(pattern) if glob.has_magic(pattern) else [pattern]:
        paths |= {
            path for path in file_system.find(match) if _is_data_path(path, pattern) and path[-1] != "/"
        }

    def open_file(path: str) -> Any:
        # The readers alternate between columns, so fsspec's read-ahead would fetch most bytes several times.
        return import_dependency("pyarrow").PythonFile(file_system.open(path, cache_type="none"), "r")

    return [
        InputFile(file_system.unstrip_protocol(path), functools.partial(open_file, path))
        for path in sorted(paths)
    ]


def list_input_files(pattern: Any, storage_options: StorageOptions) -> list[InputFile]:
    """`pattern` is a path or URL of a file or a directory, or a glob of those. The result is sorted."""
    with name_file_in_errors(str(pattern)):
        if is_url(pattern):
            files = _list_remote_files(pattern, storage_options)
        else:
            files = _list_local_files(convert_path("paths", pattern))
    if not files:
        raise InvalidArgumentError(f"{pattern}: no such file")
    return files


@contextlib.contextmanager
def _replace_local_file(path: Path) -> Iterator[BinaryIO]:
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.partial")
    try:
        with temporary_path.open("xb") as file:
            if path.exists():
                temporary_path.chmod(path.stat().st_mode)
            yield file
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


@contextlib.contextmanager
def _replace_remote_file(url: str, storage_options: StorageOptions) -> Iterator[BinaryIO]:
    file_system, path = _resolve_url(url, storage_options)
    file = file_system.open(path, "wb", autocommit=False)
    try:
        with file:
            yield file
        file.commit()
    except BaseException:
        with contextlib.suppress(Exception):
            file.discard()
        raise


def replace_file(path: Any, storage_options: StorageOptions) -> contextlib.AbstractContextManager[BinaryIO]:
    """The destination changes only if the block completes."""
    if is_url(path):
        return _replace_remote_file(path, storage_options)
    return _replace_local_file(convert_path("path", path).resolve())
