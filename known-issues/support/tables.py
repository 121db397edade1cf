"""Writes inputs with DuckDB, and reads published tables with pyiceberg."""

from pathlib import Path
from typing import Any

import duckdb
from pyiceberg.table import StaticTable

connection = duckdb.connect(
    config={"autoinstall_known_extensions": False, "threads": 2}
)
connection.execute("SET TimeZone = 'UTC'")


def write_parquet(path: Path, sql: str) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    connection.execute(
        f"COPY ({sql}) TO '{path}' (COMPRESSION zstd, ROW_GROUP_SIZE 1048576)"
    )
    return path


def load_table(table: Path) -> StaticTable:
    return StaticTable.from_metadata(str(table))


def list_data_files(table: Path) -> list[str]:
    tasks = load_table(table).scan().plan_files()
    return [task.file.file_path.removeprefix("file://") for task in tasks]


def query_table(table: Path, sql: str) -> list[Any]:
    """Return the rows of sql over the published rows, which are named t."""
    connection.register("t", load_table(table).scan().to_arrow())
    return connection.execute(sql).fetchall()
