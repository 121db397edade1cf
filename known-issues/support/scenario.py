"""The scratch directory, the cleanup and the setup checks of one script."""

import atexit
import contextlib
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
IS_CONTROL = os.environ.get("CONTROL") == "1"
SETUP_TIMEOUT_SECONDS = 180

resources = contextlib.ExitStack()
atexit.register(resources.close)
# A killed worker's engine process can still write for a moment.
directory = Path(
    resources.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
)


class SetupError(Exception):
    """The script did not reach the state that its assertion examines."""


def require_setup(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(
    condition: Callable[[], object], timeout_seconds: float = SETUP_TIMEOUT_SECONDS
) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
