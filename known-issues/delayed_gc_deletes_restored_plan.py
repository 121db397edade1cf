"""A delete of gc that arrives after drop and a restore removes a restored version's plan.

The script lists the deletes with gc --dry-run, and applies them later.
Control: the deletes arrive before the restore.
"""

from pathlib import Path

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory, require_setup

table = directory / "invoices"
backup = directory / "backup"


def delete_objects(locations: list[str]) -> None:
    for location in locations:
        Path(location.removeprefix("file://")).unlink(missing_ok=True)


run_checked("run", "--table", table, "--sql", "SELECT 1 AS night")
run_checked("copy", "--table", table, "--to", backup)
run_checked("run", "--table", table, "--sql", "SELECT 2 AS night")
run_checked("expire", "--table", table, "--older-than", 0, "--retain-last", 1)
garbage = run_checked("gc", "--table", table, "--dry-run")["deletedObjects"]
require_setup(garbage, "gc lists no object")
run_checked("drop", "--table", table, "--yes")
if IS_CONTROL:
    delete_objects(garbage)
run_checked("copy", "--table", backup, "--to", table)
if not IS_CONTROL:
    delete_objects(garbage)
outcome = run_command("verify", "--table", table, "--rerun")
assert outcome.exit_code == 0, f"verify --rerun fails: {outcome}"
