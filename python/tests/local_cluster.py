"""A cluster of real processes, controlled through the command line."""

import json
import os
import shlex
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import stagewrite

PROJECT_DIRECTORY = Path(__file__).parents[2]
BASE_VARIABLES = {
    "STAGEWRITE_CACHE": str(PROJECT_DIRECTORY / ".cache/startup"),
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "test-access-key",
    "AWS_SECRET_ACCESS_KEY": "test-secret-key",
    **{
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "STAGEWRITE_", "AIRFLOW", "GIT_", "PYTHONPATH"))
    },
}


def run_program(*arguments, variables=BASE_VARIABLES, directory=None):
    """Return the standard output of a program that must succeed."""
    process = subprocess.run(
        arguments,
        env=variables,
        cwd=directory,
        capture_output=True,
        text=True,
        timeout=600,
        check=False,
    )
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def run_command(*arguments, variables=BASE_VARIABLES):
    """Return the JSON output of bin/stagewrite."""
    launcher = PROJECT_DIRECTORY / "bin/stagewrite"
    return json.loads(
        run_program(launcher, *arguments, "--output=json", variables=variables)
    )


def wait_until(condition, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"timeout_seconds={timeout_seconds} passed"
        time.sleep(0.1)


class LocalCluster:
    """One store node, two coordinators and one worker."""

    def __init__(self, directory):
        self.directory = directory
        self.start_nodes()
        words = shlex.split((directory / "cluster.env").read_text(), comments=True)
        self.variables = BASE_VARIABLES | dict(
            word.split("=", 1) for word in words if "=" in word
        )

    def start_nodes(self):
        self.control_nodes("start", "--stores=1", "--coordinators=2", "--workers=1")

    def control_nodes(self, *arguments):
        return run_command("cluster", *arguments, "--directory", self.directory)[
            "nodes"
        ]

    def run_command(self, *arguments):
        return run_command(*arguments, variables=self.variables)

    def read_rows(self, table, sql="FROM t ORDER BY ALL"):
        rows = self.run_command("query", "--table", table, "--sql", sql)["rows"]
        return [list(row.values()) for row in rows]

    def create_client(self, token_variable="STAGEWRITE_TOKEN"):
        return stagewrite.Client(
            self.variables["STAGEWRITE_COORDINATORS"], self.variables[token_variable]
        )

    @contextmanager
    def pause_worker(self):
        """Keep every job unfinished."""
        nodes = self.control_nodes("status")
        (pid,) = (node["pid"] for node in nodes if node["name"].startswith("worker"))
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
