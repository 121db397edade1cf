"""An overwrite from a CSV file with an empty date column changes the type of due_on + 30.

Control: the option type.due_on declares the type.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import load_table

table = directory / "invoices"
options = ("--csv-option", "feed.type.due_on=DATE") if IS_CONTROL else ()
for night, due_on in enumerate(["2026-01-31", ""]):
    feed = directory / f"{night}.csv"
    feed.write_text(f"id,due_on\n1,{due_on}\n")
    run_checked(
        "run",
        "--table",
        table,
        "--input",
        f"feed={feed}",
        "--sql",
        "SELECT id, due_on + 30 AS remind_on FROM feed",
        *options,
    )
column_type = str(load_table(table).schema().find_type("remind_on"))
assert column_type == "date", f"remind_on has the type {column_type}, expected date"
