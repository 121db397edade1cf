"""rollback restores neither the sort order nor the partition field's name.

An overwrite has retyped their columns. Control: it keeps the types.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import load_table

table = directory / "invoices"


def read_layout() -> tuple[list[int], list[str]]:
    loaded = load_table(table)
    return [field.source_id for field in loaded.sort_order().fields], [
        field.name for field in loaded.spec().fields
    ]


sql = "SELECT 1 AS customer, DATE '2027-01-01' AS day"
run_checked(
    "run",
    "--table",
    table,
    "--sql",
    sql,
    "--sort-by",
    "customer",
    "--partition-by",
    "day",
)
expected = read_layout()
if not IS_CONTROL:
    sql = "SELECT '1' AS customer, '2027-01-01' AS day"
run_checked("run", "--table", table, "--sql", sql, "--partition-by", "day")
run_checked("rollback", "--table", table, "--version", 1)
assert read_layout() == expected, f"the layout is {read_layout()}, expected {expected}"
