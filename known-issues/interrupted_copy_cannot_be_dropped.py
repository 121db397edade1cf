"""drop refuses what an interrupted first copy has transferred.

Nothing marks the location as a table before its pointer is written. A missing source
file interrupts this copy. Control: the copy finishes.
"""

from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL, directory, require_setup

table, backup = directory / "invoices", directory / "backup"
for night in (1, 2):
    run_checked(*build_append(table, night))
if not IS_CONTROL:
    next(table.glob("data/night-2/*/*.parquet")).unlink()
run_command("copy", "--table", table, "--to", backup)
require_setup(any(backup.rglob("*.parquet")), "copy transferred no file")
outcome = run_command("drop", "--table", backup, "--yes")
assert not any(backup.rglob("*.parquet")), f"drop left data files: {outcome}"
