"""Checks tables through pyiceberg and Polars, and prints one line for each difference.

The argument is a JSON file with a list of tables. Each has a `name`, a `location`, the `sql`
that produced it, and `is_filtered`, which asks for filtered reads on its column `v`.
"""

import itertools
import json
import math
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypedDict

import duckdb
import polars
import pyarrow
from pyiceberg import expressions
from pyiceberg.table import StaticTable

COMPARISONS = {
    expressions.EqualTo: lambda value, literal: value == literal,
    expressions.LessThanOrEqual: lambda value, literal: value <= literal,
    expressions.GreaterThan: lambda value, literal: value > literal,
}


class TableCase(TypedDict):
    """One table to check."""

    name: str
    location: str
    sql: str
    is_filtered: bool


def get_storage_options() -> dict[str, str]:
    """Returns the S3 settings in the environment, as Iceberg properties."""
    if "AWS_ENDPOINT_URL" not in os.environ:
        return {}
    return {
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
        "s3.region": os.environ["AWS_REGION"],
    }


def normalize_column(name: str, type_name: str) -> str:
    """Returns a column as Polars has it: a UUID as bytes, and a map as a list of entries."""
    template = {"uuid": '"{0}"::BLOB', "map": 'map_entries("{0}")'}.get(
        type_name, '"{0}"'
    )
    return f'{template.format(name)} AS "{name}"'


def format_rows(relation: duckdb.DuckDBPyRelation) -> list[str]:
    """Returns the sorted rows as text."""
    columns = map(
        normalize_column, relation.columns, [column.id for column in relation.types]
    )
    texts = relation.project(", ".join(columns)).set_alias("t").project("t::VARCHAR")
    return sorted(row[0] for row in texts.fetchall())


def is_nan(value: Any) -> bool:
    """Returns true for a floating-point NaN."""
    return isinstance(value, float) and math.isnan(value)


def list_filters(
    rows: list[dict[str, Any]],
) -> Iterator[tuple[expressions.BooleanExpression, list[int]]]:
    """Yields filters on column `v`, each with the ids of the rows that satisfy it."""
    present_rows = [row for row in rows if row["v"] is not None]
    yield expressions.IsNull("v"), [row["id"] for row in rows if row["v"] is None]
    yield expressions.NotNull("v"), [row["id"] for row in present_rows]
    nan_ids = [row["id"] for row in rows if is_nan(row["v"])]
    if nan_ids:
        yield expressions.IsNaN("v"), nan_ids
    for literal in [row["v"] for row in present_rows if not is_nan(row["v"])]:
        for predicate, compare in COMPARISONS.items():
            expected_ids = [
                row["id"] for row in present_rows if compare(row["v"], literal)
            ]
            yield predicate("v", literal), expected_ids


def check_filters(table: StaticTable, full_scan: pyarrow.Table) -> Iterator[str]:
    """Yields each filter whose read differs from the same filter on the full scan."""
    for row_filter, expected_ids in list_filters(full_scan.to_pylist()):
        actual_ids = table.scan(row_filter=row_filter).to_arrow()["id"].to_pylist()
        if sorted(actual_ids) != sorted(expected_ids):
            yield f"{row_filter!r} read ids {actual_ids}; expected {expected_ids}"


def check_table(case: TableCase) -> Iterator[str]:
    """Yields the differences between what the readers return and the result of the query."""
    table = StaticTable.from_metadata(case["location"], get_storage_options())
    full_scan = table.scan().to_arrow()
    expected_rows = format_rows(duckdb.sql(case["sql"]))
    polars_scan = polars.scan_iceberg(
        table, storage_options=get_storage_options() or None
    )
    for reader, scan in [
        ("pyiceberg", full_scan),
        ("Polars", polars_scan.collect().to_arrow()),
    ]:
        actual_rows = format_rows(duckdb.from_arrow(scan))
        if actual_rows != expected_rows:
            pairs = itertools.zip_longest(actual_rows, expected_rows)
            actual, expected = next(pair for pair in pairs if pair[0] != pair[1])
            yield f"{reader} read {actual}; expected {expected}"
    if case["is_filtered"]:
        yield from check_filters(table, full_scan)


def main() -> None:
    """Checks each table of the file that the argument names."""
    duckdb.sql("SET autoinstall_known_extensions = false; SET TimeZone = 'UTC'")
    cases: list[TableCase] = json.loads(Path(sys.argv[1]).read_text(encoding="utf-8"))
    for case in cases:
        try:
            for difference in check_table(case):
                print(f"{case['name']}: {difference}")
        except Exception as error:  # noqa: BLE001 - Reported as this table's difference.
            print(f"{case['name']}: {error!r}")
    print(f"Checked {len(cases)} tables")


if __name__ == "__main__":
    main()
