"""A second job stage of an index, with other rows of the same count, exits 0.

Only the first rows are published. Control: the row count differs.
"""

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

job = ("--table", directory / "table", "--job-id", "import-1")
first = write_parquet(directory / "first.parquet", "SELECT range AS id FROM range(100)")
second = write_parquet(
    directory / "second.parquet",
    f"SELECT range + 100 AS id FROM range({99 if IS_CONTROL else 100})",
)
run_checked("job", "open", "--batch-count", 1, "--schema-from", first, *job)
retry_results = [
    run_checked("job", "stage", "--index", 0, first, *job) for _ in range(2)
]
outcome = run_command("job", "stage", "--index", 0, second, *job)
assert outcome.result not in retry_results, "other rows got the result of a retry"
