"""The PEP 517 backend: scikit-build-core's, followed by wheel_bundling.

BATCHSTORE_DISTRIBUTED_WHEEL=1, which `./run wheel` sets, adds etcd and the third-party notices.
"""

import os
import tempfile
from pathlib import Path
from typing import Any

from scikit_build_core import build
from scikit_build_core.build import *  # noqa: F403  The other hooks.
from wheel_bundling import bundle_wheel


def build_wheel(  # type: ignore[no-redef]
    wheel_directory: str, config_settings: dict[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    is_distributed = os.environ.get("BATCHSTORE_DISTRIBUTED_WHEEL") == "1"
    with tempfile.TemporaryDirectory() as directory:
        wheel = Path(directory, build.build_wheel(directory, config_settings, metadata_directory))
        return bundle_wheel(wheel, Path(wheel_directory), Path(directory), is_distributed)
