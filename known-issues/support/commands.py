"""Runs the command line."""

import dataclasses
import json
import os
import subprocess
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from support.scenario import (
    ROOT,
    SETUP_TIMEOUT_SECONDS,
    directory,
    require_setup,
    resources,
)

LAUNCHER = ROOT / "bin/stagewrite"
TOKEN = "7" * 64
CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "5" * 64,
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "STAGEWRITE_TOKEN": TOKEN,
}
Environment = Mapping[str, str]


def build_environment(overrides: Environment | None, heap_size: str) -> Environment:
    """Return a process's variables, without the caller's own cluster or account."""
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "STAGEWRITE_"))
    }
    java_options = f"-Xmx{heap_size} -XX:ActiveProcessorCount=2"
    return {
        **inherited,
        **CREDENTIALS,
        "STAGEWRITE_JAVA_OPTIONS": java_options,
        **(overrides or {}),
    }


@dataclasses.dataclass
class Outcome:
    exit_code: int | None
    """None if the command was killed at its timeout."""
    result: Any
    error: str


class Command:
    """One call of the command line, which runs in the background."""

    def __init__(
        self,
        *arguments: object,
        environment: Environment | None = None,
        launcher: Path = LAUNCHER,
    ) -> None:
        log_directory = Path(tempfile.mkdtemp(dir=directory))
        self.output_path = log_directory / "stdout"
        self.error_path = log_directory / "stderr"
        with self.output_path.open("w") as output, self.error_path.open("w") as error:
            self.process = subprocess.Popen(
                [launcher, *map(str, arguments), "--output", "json"],
                stdout=output,
                stderr=error,
                cwd=directory,
                env=build_environment(environment, "1g"),
            )
        resources.callback(self.process.kill)

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def wait_for_exit(self, timeout_seconds: float = SETUP_TIMEOUT_SECONDS) -> Outcome:
        try:
            exit_code = self.process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            self.process.kill()
            exit_code = None
        if exit_code == 0:
            return Outcome(0, json.loads(self.output_path.read_text() or "null"), "")
        lines = self.error_path.read_text(errors="replace").splitlines() or [""]
        error = next((line for line in lines if line.startswith("{")), lines[-1])
        return Outcome(exit_code, None, error[:2000])


def run_command(
    *arguments: object,
    environment: Environment | None = None,
    launcher: Path = LAUNCHER,
) -> Outcome:
    return Command(
        *arguments, environment=environment, launcher=launcher
    ).wait_for_exit()


def run_checked(
    *arguments: object,
    environment: Environment | None = None,
    launcher: Path = LAUNCHER,
) -> Any:
    """Return the JSON result of a setup command, which must succeed."""
    outcome = run_command(*arguments, environment=environment, launcher=launcher)
    require_setup(outcome.exit_code == 0, f"{arguments[:2]} has {outcome}")
    return outcome.result


def build_append(table: object, night: int) -> tuple[object, ...]:
    """Return the arguments of the job night-N, which appends the row N."""
    return (
        "run",
        "--table",
        table,
        "--mode",
        "append",
        "--job-id",
        f"night-{night}",
        "--sql",
        f"SELECT {night} AS night",
    )
