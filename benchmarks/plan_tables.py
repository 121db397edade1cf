"""Times how long pyiceberg takes to load and to plan each local table in the arguments, alternately."""

import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor

from pyiceberg.io import pyarrow  # noqa: F401 (imported before the clock starts)
from pyiceberg.table import StaticTable

RUN_COUNT = 9


def time_planning(location: str) -> tuple[float, float, int]:
    """Return the milliseconds to load the table and to plan a full scan, and the file count."""
    start_seconds = time.perf_counter()
    table = StaticTable.from_metadata(location)
    loaded_seconds = time.perf_counter()
    file_count = len(list(table.scan().plan_files()))
    return (
        1000 * (loaded_seconds - start_seconds),
        1000 * (time.perf_counter() - loaded_seconds),
        file_count,
    )


def main() -> None:
    runs: dict[str, list[tuple[float, float, int]]] = {
        location: [] for location in sys.argv[1:]
    }
    for _ in range(RUN_COUNT):
        for location, table_runs in runs.items():
            # A new process for each run, because pyiceberg caches manifest lists.
            with ProcessPoolExecutor(1) as executor:
                table_runs.append(executor.submit(time_planning, location).result())
    for location, table_runs in runs.items():
        load_millis, plan_millis, file_counts = zip(*table_runs, strict=True)
        print(
            f"{location}: {file_counts[0]} files, load {statistics.median(load_millis):.0f} ms,"
            f" plan {statistics.median(plan_millis):.0f} ms ({min(plan_millis):.0f} to {max(plan_millis):.0f})"
        )


if __name__ == "__main__":
    main()
