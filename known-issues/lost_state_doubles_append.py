"""An append commits again if release 0.1.0 expired it, and no object holds its id.

Control: the metadata log still has the version.
"""

import shutil

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

launcher = build_release("0.1.0", is_trigger=False)
table = directory / "invoices"
for arguments in [
    build_append(table, 1),
    ("run", "--table", table, "--sql", "SELECT 1 AS night"),
    ("expire", "--table", table, "--older-than", 0, "--retain-last", 1),
    ("gc", "--table", table),
]:
    run_checked(*arguments, launcher=launcher)
shutil.rmtree(table / "_states/night-1")
run_checked(
    "tag",
    "--table",
    table,
    "--name",
    "audit",
    launcher=build_release("0.4.0", is_trigger=False),
)
if not IS_CONTROL:
    # As gc does once 100 more updates have removed these files from the log.
    for path in (table / "metadata").glob("*.metadata.json"):
        if b'"night-1"' in path.read_bytes():
            path.unlink()
run_command(*build_append(table, 1))
rows = query_table(table, "FROM t")
assert rows == [(1,)], f"the append committed twice: {rows}"
