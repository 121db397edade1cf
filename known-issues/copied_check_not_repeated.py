"""In a copy with another name, a stored check does not run again after a rival's commit.

Control: the copy keeps the name.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

# The sum makes the check take some seconds, as on a large table.
CHECK = """SELECT id FROM orders GROUP BY id
    HAVING count(*) > 1 OR (SELECT sum(hash(range) % 7) FROM range(300000000)) = 3"""

source = directory / "orders"
table = directory / "new" / ("orders" if IS_CONTROL else "restored")
run_checked(
    "run",
    "--table",
    source,
    "--sql",
    "SELECT 1 AS id",
    "--property",
    f"stagewrite.check.unique_id={CHECK}",
)
run_checked("copy", "--table", source, "--to", table)
appends = [
    Command(
        "run",
        "--table",
        table,
        "--mode",
        "append",
        "--job-id",
        job_id,
        "--sql",
        "SELECT 2 AS id",
    )
    for job_id in ("first", "second")
]
for append in appends:
    append.wait_for_exit()
assert query_table(table, "SELECT count(*) FROM t") != [(3,)], (
    "the stored check was violated"
)
