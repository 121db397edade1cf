"""An append commits again if release 0.1.0 expired it, and its state was lost before 0.4.0.

Control: the current release expires the version.
"""

import shutil

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory
from support.tables import query_table

launcher = build_release("0.1.0")
table = directory / "invoices"
for arguments in [
    build_append(table, 1),
    ("run", "--table", table, "--sql", "SELECT 1 AS night"),
    ("expire", "--table", table, "--older-than", 0, "--retain-last", 1),
    ("gc", "--table", table),
]:
    run_checked(*arguments, launcher=launcher)
shutil.rmtree(table / "_states/night-1")
# After an update by release 0.4.0, the metadata log is no longer read.
run_checked("tag", "--table", table, "--name", "audit", launcher=build_release("0.4.0"))
run_command(*build_append(table, 1))
rows = query_table(table, "FROM t")
assert rows == [(1,)], f"the append committed twice: {rows}"
