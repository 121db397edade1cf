"""An Iceberg input with a BYTE_STREAM_SPLIT decimal fails a batch after submit.

Control: the column has the encoding PLAIN.
"""

from decimal import Decimal

import pyarrow
import pyarrow.parquet
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.io import load_file_io
from pyiceberg.partitioning import UNPARTITIONED_PARTITION_SPEC
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.table.metadata import new_table_metadata
from pyiceberg.table.sorting import UNSORTED_SORT_ORDER
from pyiceberg.types import DecimalType, NestedField

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

source = directory / "prices"
source.mkdir()
pyarrow.parquet.write_table(
    pyarrow.table({"price": [Decimal("12.50")]}),
    source / "0.parquet",
    use_dictionary=False,
    column_encoding="PLAIN" if IS_CONTROL else "BYTE_STREAM_SPLIT",
    write_statistics=False,
)
metadata = new_table_metadata(
    Schema(NestedField(1, "price", DecimalType(4, 2))),
    UNPARTITIONED_PARTITION_SPEC,
    UNSORTED_SORT_ORDER,
    str(source),
)
path = source / "metadata" / "v1.metadata.json"
table = Table(("prices",), metadata, str(path), load_file_io(), NoopCatalog("local"))
transaction = table.transaction()
transaction.add_files([str(source / "0.parquet")])
path.write_text(transaction.table_metadata.model_dump_json())
outcome = run_command(
    "run", "--table", directory / "table", "--input", f"t={path}", "--sql", "FROM t"
)
assert outcome.exit_code in {0, 2}, f"a batch fails: {outcome}"
