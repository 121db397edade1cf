"""repair --accept-pointer discards a commit of release 0.1.0 without reporting its job.

That release starts again at version 1 after a lost pointer, and its states have no table
UUID. If the earlier table's version 1 has expired, the job stays committed without its
rows. Control: no version has expired.
"""

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import query_table

old_launcher = build_release("0.1.0", is_trigger=False)
table = directory / "invoices"
for night in (1, 2, 3):
    run_checked(*build_append(table, night), launcher=old_launcher)
if not IS_CONTROL:
    run_checked("expire", "--table", table, "--older-than", 0, launcher=old_launcher)
pointer_path = table / "metadata/version-hint.text"
pointer_value = pointer_path.read_text()
pointer_path.unlink()
result = run_checked(*build_append(table, 4), launcher=old_launcher)
require_setup(result["version"] == 1, f"the table did not start again: {result}")

pointer_path.write_text(pointer_value + "\n")
report = run_checked("repair", "--table", table, "--accept-pointer")
retry = run_command(*build_append(table, 4))
rows = query_table(table, "FROM t ORDER BY night")
assert "night-4" in report["discardedJobs"], (
    f"discardedJobs={report['discardedJobs']}, rows={rows}, retry={retry}"
)
