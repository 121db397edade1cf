"""A flipped bit in a Parquet input without page checksums is published.

The value is outside the file's bounds, which are not checked. Control: no bit flips.
"""

import struct

import pyarrow.parquet

from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, directory
from support.tables import query_table

AMOUNT = 123456789

path = directory / "events.parquet"
pyarrow.parquet.write_table(
    pyarrow.table({"amount": [AMOUNT, AMOUNT + 2]}), path, compression="none"
)
if not IS_CONTROL:
    path.write_bytes(
        path.read_bytes().replace(
            struct.pack("<q", AMOUNT), struct.pack("<q", AMOUNT ^ 1), 1
        )
    )
table = directory / "table"
run_unless_refused(
    "run", "--table", table, "--input", f"events={path}", "--sql", "FROM events"
)
rows = query_table(table, "FROM t ORDER BY 1")
assert rows == [(AMOUNT,), (AMOUNT + 2,)], f"the table has {rows}"
