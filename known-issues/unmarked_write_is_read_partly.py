"""A prefix is read while a program that leaves no marker is writing it.

A complete export of one file has the same listing. Control: the writer finishes first.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

FILE_COUNT = 2

for index in range(FILE_COUNT if IS_CONTROL else 1):
    write_parquet(directory / f"events/{index}.parquet", f"SELECT {index} AS id")
result = run_unless_refused(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--sql",
    "FROM events",
)
assert result["rowCount"] == FILE_COUNT, "rows are missing"
