"""A batch of several files that fails on a value does not name that value's file.

Control: each file is a batch.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

for index in range(5):
    write_parquet(
        directory / f"events/part-{index}.parquet",
        f"SELECT '{'x' if index == 2 else 1}' AS amount",
    )
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--slots",
    1,
    "--batch-size",
    "0" if IS_CONTROL else "1GB",
    "--sql",
    "SELECT amount::INTEGER AS amount FROM events",
)
require_setup(outcome.exit_code == 7, f"another outcome: {outcome}")
assert "part-2.parquet" in outcome.error, (
    f"the error names another file: {outcome.error}"
)
