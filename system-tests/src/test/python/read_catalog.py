"""Reads a table through the REST catalog with pyiceberg, Polars and DuckDB, and prints JSON."""

import json
import os
import sys

import polars
from pyiceberg.catalog import load_catalog


def read_catalog(uri: str, name: str) -> dict[str, object]:
    """Returns what each reader sees of the table `name`, now and in its first version."""
    catalog = load_catalog(
        "stagewrite",
        **{
            "type": "rest",
            "uri": uri,
            "token": os.environ["STAGEWRITE_READ_TOKEN"],
            "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
            "s3.region": os.environ["AWS_REGION"],
        },
    )
    table = catalog.load_table(name)
    first_snapshot = min(
        table.snapshots(), key=lambda snapshot: snapshot.sequence_number
    )
    first_rows = table.scan(snapshot_id=first_snapshot.snapshot_id).to_arrow()
    polars_rows = polars.scan_iceberg(table, reader_override="pyiceberg").collect()
    try:
        catalog.drop_table(name)
        is_read_only = False
    except NotImplementedError:
        is_read_only = True
    return {
        "tables": [
            ".".join(identifier) for identifier in catalog.list_tables("billing")
        ],
        "current": sorted(table.scan().to_arrow()["id"].to_pylist()),
        "first": sorted(first_rows["id"].to_pylist()),
        "polars": sorted(polars_rows["id"].to_list()),
        "duckdb": table.scan()
        .to_duckdb("rows")
        .sql("SELECT list(id ORDER BY id) FROM rows")
        .fetchone()[0],
        "isReadOnly": is_read_only,
    }


if __name__ == "__main__":
    print(json.dumps(read_catalog(sys.argv[1], sys.argv[2])))
