"""An unlabelled total of two long amounts is published as a row.

A list of three orders has the same bytes. Control: the file has no total.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory

path = directory / "prices.csv"
path.write_text(
    "item,amount\na,1234.56\nb,789.01\n" + ("" if IS_CONTROL else "c,2023.57\n")
)
result = run_unless_refused(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"prices={path}",
    "--sql",
    "FROM prices",
)
assert result["rowCount"] == 2, "the total is published"
