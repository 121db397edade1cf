"""Runs the script of each known issue, and expects it to fail on its own assertion.

The regression tests that need the same support run beside them, and must pass.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
import tomllib

DIRECTORY = Path(__file__).resolve().parent
ISSUES = tomllib.loads((DIRECTORY / "issues.toml").read_text())
FAILURE_PATTERNS: dict[str, str] = ISSUES["races"] | ISSUES["deterministic"]
REGRESSION_SCRIPTS = [
    "full_node_receives_snapshot",
    "full_follower_reopens_after_deletes",
]
SCRIPTS = [*REGRESSION_SCRIPTS, *FAILURE_PATTERNS]
TIMEOUT_SECONDS = 600
FIRST_PORT = 11100
PORTS_PER_SCRIPT = 60
CORES_PER_SCRIPT = 3
Runs = dict[str, Future[subprocess.CompletedProcess[str]]]


class KnownFailure(Exception):
    """The script failed with the message that issues.toml expects."""


def run_script(name: str) -> subprocess.CompletedProcess[str]:
    first_port = FIRST_PORT + PORTS_PER_SCRIPT * SCRIPTS.index(name)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch_directory:
        log_path = Path(scratch_directory, "script.log")
        with log_path.open("w") as log_file:
            process = subprocess.Popen(
                [sys.executable, "-u", DIRECTORY / f"{name}.py"],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                env={
                    **os.environ,
                    "FIRST_PORT": str(first_port),
                    "TMPDIR": scratch_directory,
                },
            )
        try:
            exit_code = process.wait(TIMEOUT_SECONDS)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        return subprocess.CompletedProcess(
            name, exit_code, log_path.read_text(errors="replace")
        )


@pytest.fixture(scope="module")
def runs(request: pytest.FixtureRequest) -> Iterator[Runs]:
    """Start the scripts of the selected tests, several at a time."""
    # Builds the project and the launcher's cache once.
    subprocess.run([DIRECTORY.parent / "bin/stagewrite", "--version"], check=True)
    selected_tests = {item.name for item in request.session.items}
    executor = ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // CORES_PER_SCRIPT))
    yield {
        name: executor.submit(run_script, name)
        for name in SCRIPTS
        if {f"test_issue[{name}]", f"test_regression[{name}]"} & selected_tests
    }
    executor.shutdown(cancel_futures=True)


@pytest.mark.parametrize(
    "name",
    [
        pytest.param(
            name,
            marks=pytest.mark.xfail(
                raises=KnownFailure,
                strict=name not in ISSUES["races"],
                reason="if it is fixed, remove it from here and the docs",
            ),
        )
        for name in FAILURE_PATTERNS
    ],
)
def test_issue(name: str, runs: Runs) -> None:
    result = runs[name].result()
    if match := re.search(
        f"^AssertionError: .*{FAILURE_PATTERNS[name]}.*", result.stdout, re.MULTILINE
    ):
        raise KnownFailure(match[0])
    assert result.returncode == 0, (
        f"expected a failure that matches {FAILURE_PATTERNS[name]!r}:\n{result.stdout[-4000:]}"
    )


@pytest.mark.parametrize("name", REGRESSION_SCRIPTS)
def test_regression(name: str, runs: Runs) -> None:
    result = runs[name].result()
    assert result.returncode == 0, result.stdout[-4000:]


def test_every_script_is_listed() -> None:
    scripts = {path.stem for path in DIRECTORY.glob("*.py")} - {Path(__file__).stem}
    assert scripts == set(SCRIPTS)
