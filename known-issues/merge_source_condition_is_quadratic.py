"""A MERGE tests a condition on its source alone for each pair of rows with equal keys.

The 10^12 pairs exceed the timeout on any machine. Control: a subquery filters the source.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory, require_setup

TIMEOUT_SECONDS = 20

rows = "SELECT range AS id, 1 AS customer, 'open' AS state FROM range(1000000)"
run_checked("run", "--table", directory / "billing/invoices", "--sql", rows)
source, condition = (
    (f"FROM ({rows}) WHERE hash(id) = 0", "")
    if IS_CONTROL
    else (rows, "AND hash(s.id) = 0")
)
sql = f"""MERGE INTO billing.invoices t USING ({source}) s
    ON t.customer = s.customer {condition}
    WHEN MATCHED THEN DELETE
    WHEN NOT MATCHED AND s.id = 0 THEN INSERT BY NAME"""
command = Command("sql", "--warehouse", directory, "--sql", sql)
outcome = command.wait_for_exit(TIMEOUT_SECONDS)
require_setup(outcome.exit_code in (0, None), f"the MERGE has {outcome}")
assert outcome.exit_code == 0, f"the MERGE still runs after {TIMEOUT_SECONDS} s"
