"""copy cannot restore another tool's backup elsewhere if a job committed during it.

copy advises repair, and repair advises copy. Control: no job commits meanwhile.
"""

import shutil

from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

table, backup, restored = (
    directory / "invoices",
    directory / "backup",
    directory / "restored",
)
run_checked(*build_append(table, 1))
saved_pointer = (table / "metadata/version-hint.text").read_bytes()
if not IS_CONTROL:
    run_checked(*build_append(table, 2))
shutil.copytree(table, backup)
(backup / "metadata/version-hint.text").write_bytes(saved_pointer)
run_command("repair", "--table", backup, "--accept-pointer")
outcome = run_command("copy", "--table", backup, "--to", restored)
assert outcome.exit_code == 0, f"copy fails after repair: {outcome}"
assert query_table(restored, "FROM t") == [(1,)]
