"""job status shows COMMITTED after another engine rolls back and expires the job's version.

Control: the version is not expired.
"""

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import build_append, run_checked
from support.scenario import IS_CONTROL

catalog, environment = start_catalog()
for night in (1, 2):
    run_checked(*build_append(CATALOG_TABLE, night), environment=environment)
table = catalog.load_table("billing.invoices")
first, second = sorted(table.snapshots(), key=lambda entry: entry.sequence_number or 0)
table.manage_snapshots().rollback_to_snapshot(first.snapshot_id).commit()
if not IS_CONTROL:
    table.maintenance.expire_snapshots().by_id(second.snapshot_id).commit()
status = run_checked(
    "job",
    "status",
    "--table",
    CATALOG_TABLE,
    "--job-id",
    "night-2",
    environment=environment,
)["status"]
assert status != "COMMITTED", "the rolled-back job has the status COMMITTED"
