"""A string that is not UTF-8 fails a job whose computed filter excludes its row.

Control: a plain comparison excludes the row.
"""

import pyarrow
import pyarrow.parquet

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

customers = directory / "customers.parquet"
names = pyarrow.array([b"Ada", "Zoë".encode("latin-1")]).view(pyarrow.string())
pyarrow.parquet.write_table(
    pyarrow.table({"id": [1, 2], "name": names}), customers, write_statistics=False
)
condition = "id = 1" if IS_CONTROL else "id % 2 = 1"
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"customers={customers}",
    "--sql",
    f"FROM customers WHERE {condition}",
)
assert outcome.exit_code == 0, f"the excluded row fails the job: {outcome.error}"
