"""drop of a copied directory without a pointer deletes through its symbolic links.

Control: the copy has its pointer.
"""

import shutil

from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL, directory

table, backup = directory / "invoices", directory / "backup"
(directory / "volume").mkdir()
table.mkdir()
(table / "data").symlink_to(directory / "volume")
run_checked(*build_append(table, 1))
shutil.copytree(table, backup, symlinks=True)
if not IS_CONTROL:
    shutil.rmtree(backup / "metadata")
run_command("drop", "--table", backup, "--yes")
assert any((directory / "volume").rglob("*.parquet")), (
    "the original lost its data files"
)
