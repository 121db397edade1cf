"""With workers of 0.1.0 and of this release, last and list see another order than the input's.

The releases write exchange files with different Parquet schemas, and a reducer of 0.1.0
reads the files of one schema together. Control: all commands are of this release.
"""

from support.commands import LAUNCHER, run_checked
from support.releases import build_release
from support.scenario import directory, require_setup
from support.tables import query_table, write_parquet

FILE_COUNT = 4
FILE_ROW_COUNT = 20_000
KEY_COUNT = 1009

old_launcher = build_release("0.1.0")
for index in range(FILE_COUNT):
    write_parquet(
        directory / f"events/{index}.parquet",
        f"SELECT id, 'k' || (id % {KEY_COUNT}) AS key, md5(id::VARCHAR) AS digest"
        f" FROM range({index * FILE_ROW_COUNT}, {(index + 1) * FILE_ROW_COUNT}) t(id)",
    )
table = directory / "latest"
job_options = ("--table", table, "--job-id", "night-1")
job = run_checked(
    "job",
    "open",
    *job_options,
    "--input",
    f"events={directory / 'events'}",
    "--batch-size",
    "100kB",
    "--sql",
    "SELECT key, last(id) AS last_id, list(id) AS ids, max(digest) AS digest"
    " FROM events GROUP BY key",
    launcher=old_launcher,
)
require_setup(job["intermediateBatchCount"] == FILE_COUNT, f"unexpected plan: {job}")
for indexes, launcher in (
    ("0", old_launcher),
    ("1", LAUNCHER),
    ("2-3", old_launcher),
    (f"{FILE_COUNT}-{job['batchCount'] - 1}", old_launcher),
):
    run_checked("job", "run-batch", *job_options, "--index", indexes, launcher=launcher)
run_checked("job", "commit", *job_options, launcher=old_launcher)

expected_rows = set()
for key in range(KEY_COUNT):
    ids = range(key, FILE_COUNT * FILE_ROW_COUNT, KEY_COUNT)
    expected_rows.add((f"k{key}", ids[-1], tuple(ids)))
actual_rows = {(row[0], row[1], tuple(row[2])) for row in query_table(table, "FROM t")}
assert actual_rows == expected_rows, (
    f"{len(expected_rows - actual_rows)} of {KEY_COUNT} groups are wrong"
)
