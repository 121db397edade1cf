"""An overwrite that retypes a column makes earlier versions' imported files read NULL.

The name mapping moves the name to the new field id. Control: the type is kept.
"""

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table, write_parquet

catalog, environment = start_catalog()
table = catalog.create_table("billing.invoices", pyarrow.schema([("code", "int64")]))
path = write_parquet(directory / "imported.parquet", "SELECT 100::BIGINT AS code")
table.add_files([path.as_uri()])
table.manage_snapshots().create_tag(
    table.snapshots()[0].snapshot_id, "audited"
).commit()
value = "107::BIGINT" if IS_CONTROL else "'A7'"
run_checked(
    "run",
    "--table",
    CATALOG_TABLE,
    "--sql",
    f"SELECT {value} AS code",
    environment=environment,
)
restored = directory / "restored"
run_checked(
    "run",
    "--table",
    restored,
    "--input",
    f"old={CATALOG_TABLE}",
    "--input-version",
    "old=audited",
    "--sql",
    "FROM old",
    environment=environment,
)
rows = query_table(restored, "FROM t")
assert rows == [(100,)], f"the earlier version has {rows}"
