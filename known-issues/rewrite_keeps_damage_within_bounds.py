"""A correction gives a valid checksum to a damaged value within its file's bounds.

Without its checksum objects, a table of release 0.1.0 is like another engine's. The damaged
file is a valid file with other values. Control: the file is intact.
"""

import shutil
from pathlib import Path

from support.commands import run_checked, run_unless_refused
from support.releases import build_release
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import list_data_files, query_table


def write_amounts(table: Path, amounts: list[int]) -> Path:
    sql = f"SELECT unnest({amounts}) AS amount"
    run_checked("run", "--table", table, "--sql", sql, launcher=launcher)
    return Path(list_data_files(table)[0])


launcher = build_release("0.1.0")
table = directory / "invoices"
original = write_amounts(table, [100, 117, 200])
damaged = write_amounts(directory / "other", [100, 119, 200])
require_setup(original.stat().st_size == damaged.stat().st_size, "the sizes differ")
if not IS_CONTROL:
    shutil.copyfile(damaged, original)
    for path in table.rglob("*.checksums"):
        path.unlink()
run_unless_refused("delete", "--table", table, "--where", "amount = 200")
rows = query_table(table, "FROM t ORDER BY 1")
assert rows == [(100,), (117,)], f"the rewritten file has {rows}"
