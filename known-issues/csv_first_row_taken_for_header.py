"""The first row of a CSV file without a header is lost if it looks like one.

It has a word above each typed column, and the query names no column.
Control: header=false.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory

path = directory / "lanes.csv"
path.write_text("DE,pending,open\nFR,12,3\nNL,14,5\n")
options = ("--csv-option", "lanes.header=false") if IS_CONTROL else ()
result = run_unless_refused(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"lanes={path}",
    *options,
    "--sql",
    "FROM lanes",
)
assert result["rowCount"] == 3, f"row_count={result['rowCount']}, expected 3"
