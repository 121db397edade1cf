"""`compact` leaves overlapping files of a table that is sorted by a UUID column.

Manifests omit UUID bounds, and CompactionSelector.findClusters takes files without
bounds for disjoint. Control: the sort column is the UUID's text.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import connection, list_data_files

table = directory / "invoices"
key_type = "VARCHAR" if IS_CONTROL else "UUID"
for night in range(2):
    run_checked(
        *("run", "--table", table, "--mode", "append", "--job-id", f"night-{night}"),
        *("--sort-by", "invoice_id", "--target-file-size", "1MB", "--sql"),
        f"SELECT md5('{night}-' || range)::UUID::{key_type} AS invoice_id FROM range(250000)",
    )
run_checked("compact", "--table", table, "--target-file-size", "1MB")
(overlap_count,) = connection.execute(
    f"""SELECT count(*) FILTER (lower_bound < previous_bound) FROM (
          SELECT min(invoice_id) AS lower_bound,
            lag(max(invoice_id)) OVER (ORDER BY min(invoice_id)) AS previous_bound
          FROM read_parquet({list_data_files(table)}, filename = true) GROUP BY filename)"""
).fetchall()[0]
assert overlap_count == 0, (
    f"{overlap_count} files overlap their predecessor after compact"
)
