"""Invoices are refused if the only row of a carrier named Total holds a small sum.

Control: the carrier has another name.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

CARRIER = "Quality Logistics" if IS_CONTROL else "Total Quality Logistics"

path = directory / "invoices.csv"
path.write_text(
    "invoice,carrier,pieces,amount\nA1,DHL,1,598.56\nA2,DHL,4,1261.74\n"
    f"A3,{CARRIER},5,218.18\nA4,UPS,1,1541.01\n"
)
outcome = run_command(
    *("run", "--table", directory / "table"),
    *("--input", f"invoices={path}", "--sql", "FROM invoices"),
)
assert outcome.exit_code == 0, f"a file without a total is refused: {outcome.error}"
