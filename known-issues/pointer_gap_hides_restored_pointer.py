"""A pointer from before a rollback of release 0.1.0 is put back, and query accepts it.

Control: the current release writes the table.
"""

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory, require_setup

launcher = build_release("0.1.0")
table = directory / "invoices"
for night in (1, 2):
    run_checked(*build_append(table, night), launcher=launcher)
pointer_path = table / "metadata/version-hint.text"
old_pointer = pointer_path.read_bytes()
run_checked("rollback", "--table", table, "--version", 1, launcher=launcher)
pointer_path.write_bytes(old_pointer)
outcome = run_command("query", "--table", table, "--sql", "FROM t")
assert outcome.exit_code != 0, f"query accepts the restored pointer: {outcome.result}"
require_setup(outcome.exit_code == 7, f"the query has {outcome}")
