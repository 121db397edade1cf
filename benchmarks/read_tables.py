"""Times Trino and pyiceberg reading one customer's month from each table, alternately.

The arguments are the directories of the tables that `bin/benchmark reader-tables` wrote.
It needs python/tests and python/src in PYTHONPATH, and the variables of bin/test-trino.
"""

import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from pyiceberg.table import StaticTable
from trino.exceptions import TrinoQueryError

from local_cluster import wait_until
from trino_server import start_trino

WARM_UP_COUNT = 15
RUN_COUNT = 15


def find_metadata(table_directory: Path) -> Path:
    return max(table_directory.glob("metadata/*.metadata.json"), key=os.path.getmtime)


def time_reads(
    reader_name: str, tables: list[Path], read_ids: Callable[[Path, str], list[int]]
) -> None:
    """Read another customer in each run, and check that all tables have the same events."""
    millis_by_table: dict[Path, list[float]] = {table: [] for table in tables}
    for run_index in range(WARM_UP_COUNT + RUN_COUNT):
        condition = (
            f"customer_id = {1 + run_index * 613 % 1999}"
            " AND ingest_date >= DATE '2027-01-01' AND ingest_date < DATE '2027-02-01'"
        )
        results = []
        for table, millis in millis_by_table.items():
            start_seconds = time.perf_counter()
            event_ids = read_ids(table, condition)
            millis.append(1000 * (time.perf_counter() - start_seconds))
            results.append(sorted(event_ids))
        if not results[0] or any(result != results[0] for result in results):
            sys.exit(f"{reader_name} read no rows or different rows for {condition}")
    for table, millis in millis_by_table.items():
        timed = millis[WARM_UP_COUNT:]
        print(
            f"{reader_name}, {table}: {statistics.median(timed):.0f} ms"
            f" ({min(timed):.0f} to {max(timed):.0f})"
        )


def read_with_pyiceberg(table: Path, condition: str) -> list[int]:
    scan = StaticTable.from_metadata(str(find_metadata(table))).scan(
        condition.replace("DATE ", "")
    )
    return list(scan.to_arrow()["event_id"].to_pylist())


def time_trino(tables: list[Path], directory: Path) -> None:
    properties = {
        "connector.name": "iceberg",
        "iceberg.catalog.type": "TESTING_FILE_METASTORE",
        "iceberg.register-table-procedure.enabled": "true",
        "hive.metastore.catalog.dir": (directory / "metastore").as_uri(),
    }
    with start_trino(directory, {"lake": properties}, os.environ, ["-Xmx8g"]) as trino:
        trino.run_sql("CREATE SCHEMA lake.s")
        for index, table in enumerate(tables):
            metadata_file = find_metadata(table)
            location = StaticTable.from_metadata(str(metadata_file)).location()
            trino.run_sql(
                f"CALL lake.system.register_table('s', 't{index}', '{location}',"
                f" '{metadata_file.name}')"
            )

        def read_ids(table: Path, condition: str) -> list[int]:
            sql = f"SELECT * FROM lake.s.t{tables.index(table)} WHERE {condition}"
            return [row[0] for row in trino.run_sql(sql)]

        def has_announced_catalog() -> bool:
            try:
                trino.run_sql("SELECT * FROM lake.s.t0 LIMIT 1")
            except TrinoQueryError as error:
                if error.error_name != "NO_NODES_AVAILABLE":
                    raise
                return False
            return True

        wait_until(has_announced_catalog)
        time_reads("Trino", tables, read_ids)


def main() -> None:
    tables = [Path(argument).resolve() for argument in sys.argv[1:]]
    with tempfile.TemporaryDirectory() as directory:
        time_trino(tables, Path(directory))
    time_reads("pyiceberg", tables, read_with_pyiceberg)


if __name__ == "__main__":
    main()
