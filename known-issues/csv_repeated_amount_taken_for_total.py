"""A ledger with a paid invoice and then two equal open invoices is refused as having a total.

CsvTotalDetector.isUnlabelledTotal exempts a repeated amount only if it is the largest addend.

Control: the paid invoice is the smaller one.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

path = directory / "ledger.csv"
paid = "100.00" if IS_CONTROL else "500.00"
path.write_text(
    f"item,amount\ninvoice,{paid}\npayment,-{paid}\ninvoice,120.50\ninvoice,120.50\n"
)
table = directory / "table"
outcome = run_command(
    "run",
    "--table",
    table,
    "--input",
    f"ledger={path}",
    "--sql",
    "SELECT sum(amount) AS amount FROM ledger",
)
assert outcome.exit_code == 0, f"{outcome}, expected exit_code=0"
