"""A job that another engine rolled back is COMMITTED again once its neighbors expire.

No later job has recorded the rollback. Control: nothing expires.
"""

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import build_append, run_checked
from support.scenario import IS_CONTROL

catalog, environment = start_catalog()
for night in (1, 2):
    run_checked(*build_append(CATALOG_TABLE, night), environment=environment)
table = catalog.load_table("billing.invoices")
first_snapshot, second_snapshot = table.snapshots()
table.manage_snapshots().rollback_to_snapshot(first_snapshot.snapshot_id).commit()
for night in (3, 4):
    table.refresh().append(pyarrow.table({"night": pyarrow.array([night], "int32")}))
if not IS_CONTROL:
    snapshot_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
    table.maintenance.expire_snapshots().by_ids(snapshot_ids).commit()
status = run_checked(
    "job",
    "status",
    "--table",
    CATALOG_TABLE,
    "--job-id",
    "night-2",
    environment=environment,
)
assert status["status"] == "ROLLED_BACK", f"status={status['status']}"
