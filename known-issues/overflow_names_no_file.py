"""An error about a computed value names only the range of its batch's files.

Control: a stored value fails a conversion.
"""

from support.commands import Command
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

for index in range(5):
    amount = 3_000_000_000 if index == 2 else 1
    write_parquet(
        directory / f"events/{index}.parquet", f"SELECT {amount}::BIGINT AS n"
    )
expression = "n::INTEGER" if IS_CONTROL else "n * n * n"
command = Command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--sql",
    f"SELECT {expression} AS n FROM events",
)
require_setup(command.wait_for_exit().exit_code == 7, "the job did not fail")
assert "2.parquet" in command.error_path.read_text(), "the error names no single file"
