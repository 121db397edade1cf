"""Runs the commands of docs/tutorial.md, and compares the output that it shows."""

import os
import re
import sys
from pathlib import Path

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, run_command, run_program

SEPARATOR = "end-of-block"


def test_commands_print_documented_output(tmp_path):
    tutorial = (PROJECT_DIRECTORY / "docs/tutorial.md").read_text()
    blocks = re.findall(
        r"```sh\n(.*?)```(?:\s*```text\n(.*?)```)?", tutorial, re.DOTALL
    )
    assert (
        sum(bool(expected) for _, expected in blocks) == tutorial.count("```text") > 0
    )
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
        run_command("cluster", "stop", "--directory", tmp_path / "my-cluster")

    outputs = output.split(SEPARATOR)[:-1]
    for (commands, expected), actual in zip(blocks, outputs, strict=True):
        assert " ".join(expected.split()) in " ".join(actual.split()), commands + actual
