"""Runs the commands of the manual's examples, and compares the output that they show."""

import os
import re
import sys
from pathlib import Path

import pytest

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, run_command, run_program

SEPARATOR = "end-of-block"


@pytest.mark.parametrize("page_name", ["tutorial", "recipes", "query-path"])
def test_commands_print_documented_output(tmp_path, page_name):
    page = (PROJECT_DIRECTORY / f"docs/{page_name}.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```(?:\s*```text\n(.*?)```)?", page, re.DOTALL)
    assert sum(bool(expected) for _, expected in blocks) == page.count("```text") > 0
    script = "".join(f"{commands}echo {SEPARATOR}\n" for commands, _ in blocks)
    path = [PROJECT_DIRECTORY / "bin", Path(sys.executable).parent, os.environ["PATH"]]
    variables = BASE_VARIABLES | {
        "PATH": os.pathsep.join(map(str, path)),
        "PYTHONPATH": str(PROJECT_DIRECTORY / "python/src"),
    }
    try:
        output = run_program(
            "bash", "-euc", script, variables=variables, directory=tmp_path
        )
    finally:
        if (tmp_path / "my-cluster").exists():
            run_command("cluster", "stop", "--directory", tmp_path / "my-cluster")

    outputs = output.split(SEPARATOR)[:-1]
    for (commands, expected), actual in zip(blocks, outputs, strict=True):
        assert " ".join(expected.split()) in " ".join(actual.split()), commands + actual
