"""Invoices are refused if a carrier named Total repeats the one amount above it.

The row is in the middle of the file, and its "sum" has one addend of one digit.
Control: the carrier has another name.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

CARRIER = "Quality Logistics" if IS_CONTROL else "Total Quality Logistics"

path = directory / "invoices.csv"
path.write_text(
    "invoice,carrier,pieces,amount\n"
    f"A1,DHL,4,812.40\nA2,{CARRIER},2,1290.15\nA3,UPS,1,77.10\n"
    f"A4,{CARRIER},1,640.00\nA5,DHL,3,233.95\n"
)
outcome = run_command(
    *("run", "--table", directory / "table"),
    *("--input", f"invoices={path}", "--sql", "FROM invoices"),
)
assert outcome.exit_code == 0, f"a file without a total is refused: {outcome.error}"
