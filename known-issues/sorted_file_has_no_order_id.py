"""The manifest entry of a sorted file does not name the table's sort order.

Fragments do not record the order of a file. Control: the table is unsorted.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import load_table

table = directory / "invoices"
run_checked(
    *("run", "--table", table, "--sort-by", "" if IS_CONTROL else "invoice_id"),
    *("--sql", "SELECT range AS invoice_id FROM range(10)"),
)
published = load_table(table)
order_ids = {task.file.sort_order_id for task in published.scan().plan_files()}
assert order_ids == {published.sort_order().order_id}, (
    f"the files have sort_order_id {order_ids}"
)
