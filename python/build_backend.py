"""The PEP 517 backend: scikit-build-core's, followed by wheel_bundling.

The config setting `distributed=true`, which `./run wheel` passes, adds etcd and the third-party notices.
"""

import tempfile
from pathlib import Path
from typing import Any

from scikit_build_core import build
from scikit_build_core.build import *  # noqa: F403  The other hooks.
from wheel_bundling import bundle_wheel


def build_wheel(  # type: ignore[no-redef]
    wheel_directory: str, config_settings: dict[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    settings = dict(config_settings or {})
    is_distributed = settings.pop("distributed", None) == "true"
    with tempfile.TemporaryDirectory() as directory:
        wheel = Path(directory, build.build_wheel(directory, settings, metadata_directory))
        return bundle_wheel(wheel, Path(wheel_directory), Path(directory), is_distributed)
