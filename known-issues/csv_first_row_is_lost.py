"""The first row of a CSV file without a header is lost if it reads like a header.

A file with these column names has the same bytes. Control: header=false.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory

path = directory / "counts.csv"
path.write_text("DE,early,late\nFR,12,3\n")
options = ("--csv-option", "counts.header=false") if IS_CONTROL else ()
result = run_unless_refused(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"counts={path}",
    "--sql",
    "FROM counts",
    *options,
)
assert result["rowCount"] == 2, "the first row is lost"
