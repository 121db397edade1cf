"""A repeated copy keeps a damaged data file of the target that has the right size.

Control: the file is missing.
"""

from pathlib import Path

from support.commands import build_append, run_checked, run_unless_refused
from support.scenario import IS_CONTROL, directory
from support.tables import list_data_files

table, backup = directory / "invoices", directory / "backup"
run_checked(*build_append(table, 1))
run_checked("copy", "--table", table, "--to", backup)
path = Path(list_data_files(backup)[0])
content = path.read_bytes()
path.unlink()
if not IS_CONTROL:
    path.write_bytes(bytes(len(content)))
run_checked(*build_append(table, 2))
run_unless_refused("copy", "--table", table, "--to", backup)
assert path.read_bytes() == content, "the copy keeps the damaged file"
