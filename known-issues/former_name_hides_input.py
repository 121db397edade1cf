"""In a copy, the table's former name hides an input of that name from a --check.

Control: the input has another name.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

source, table = directory / "events", directory / "restored"
run_checked(
    "run",
    "--table",
    source,
    "--sql",
    "SELECT 1 AS id",
    "--property",
    "stagewrite.check.positive=FROM events WHERE id < 0",
)
run_checked("copy", "--table", source, "--to", table)
name = "rows" if IS_CONTROL else "events"
path = write_parquet(directory / "input.parquet", "SELECT range AS id FROM range(10)")
outcome = run_command(
    "run",
    "--table",
    table,
    "--input",
    f"{name}={path}",
    "--sql",
    f'FROM "{name}" WHERE id < 3',
    "--check",
    f'FROM "{name}" EXCEPT FROM t',
)
assert outcome.exit_code != 0, "the check passed, although 7 rows are missing"
