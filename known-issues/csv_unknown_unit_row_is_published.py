"""A row of units with a word that is no usual unit is published as a row.

A list of sizes such as shirt,m has the same form. Control: the file has no such row.
"""

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory

path = directory / "pallets.csv"
path.write_text("item,length\n" + ("" if IS_CONTROL else "name,m\n") + "a,4\nb,7\n")
result = run_unless_refused(
    *("run", "--table", directory / "table", "--input", f"pallets={path}"),
    *("--sql", "SELECT item, length FROM pallets"),
)
assert result["rowCount"] == 2, "the row of units is published"
