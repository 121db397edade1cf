"""An append commits again if an earlier release expired it, and its state is lost.

Only this release's expire stores a second copy of the state. Control: it expires.
"""

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory
from support.tables import query_table

launcher = build_release("0.1.0")
table = directory / "invoices"
for night in (1, 2):
    run_checked(*build_append(table, night), launcher=launcher)
run_checked(
    "run",
    "--table",
    table,
    "--input",
    f"t={table}",
    "--sql",
    "FROM t",
    launcher=launcher,
)
run_checked(
    "expire",
    "--table",
    table,
    "--older-than",
    "0s",
    "--retain-last",
    1,
    launcher=launcher,
)
run_checked("gc", "--table", table, launcher=launcher)
(table / "_states/night-1/state").unlink()
run_command(*build_append(table, 1))
rows = query_table(table, "FROM t ORDER BY 1")
assert rows == [(1,), (2,)], f"the append was doubled: {rows}"
