"""compact turns another engine's damaged data file into one with a valid checksum.

That file has no stored checksum. Control: the file is intact.
"""

import struct
from pathlib import Path

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import run_unless_refused
from support.scenario import IS_CONTROL, require_setup

catalog, environment = start_catalog()
table = catalog.create_table(
    "billing.invoices",
    pyarrow.schema([("night", "int32")]),
    properties={"write.parquet.compression-codec": "uncompressed"},
)
NIGHT = 20270107
for night in (NIGHT, NIGHT + 100):
    table.append(pyarrow.table({"night": pyarrow.array([night], "int32")}))
path = Path(
    table.scan(f"night = {NIGHT}")
    .plan_files()[0]
    .file.file_path.removeprefix("file://")
)
content = path.read_bytes()
if not IS_CONTROL:
    path.write_bytes(
        content.replace(struct.pack("<i", NIGHT), struct.pack("<i", NIGHT ^ 1), 1)
    )
run_unless_refused("compact", "--table", CATALOG_TABLE, environment=environment)
require_setup(len(table.refresh().snapshots()) == 3, "compact rewrote nothing")
nights = sorted(table.scan().to_arrow()["night"].to_pylist())
assert nights == [NIGHT, NIGHT + 100], f"compact published {nights}"
