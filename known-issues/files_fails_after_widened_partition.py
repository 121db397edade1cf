"""files fails for a version from before a partition column was widened.

Control: the column keeps its type.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory

table = directory / "invoices"
run_checked(
    "run", "--table", table, "--sql", "SELECT 7 AS night", "--partition-by", "night"
)
run_checked(
    "run",
    "--table",
    table,
    "--mode",
    "append",
    "--job-id",
    "night-2",
    "--sql",
    f"SELECT 8::{'INTEGER' if IS_CONTROL else 'BIGINT'} AS night",
)
outcome = run_command("files", "--table", table, "--version", 1)
assert outcome.exit_code == 0, outcome.error
