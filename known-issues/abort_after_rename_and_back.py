"""job abort succeeds for a published job after its table was renamed and renamed back.

It reads only the OPEN state under the first name. Control: there is no such state.
"""

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL

catalog, environment = start_catalog()
run_checked(*build_append(CATALOG_TABLE, 1), environment=environment)
if not IS_CONTROL:
    run_checked(*build_append(CATALOG_TABLE, 2), "--no-commit", environment=environment)
catalog.rename_table("billing.invoices", "billing.charges")
for night in (2, 3):
    run_checked(
        *build_append("iceberg://lake/billing/charges", night), environment=environment
    )
table = catalog.load_table("billing.charges")
snapshot_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
table.maintenance.expire_snapshots().by_ids(snapshot_ids).commit()
catalog.rename_table("billing.charges", "billing.invoices")
outcome = run_command(
    "job",
    "abort",
    "--table",
    CATALOG_TABLE,
    "--job-id",
    "night-2",
    environment=environment,
)
assert outcome.exit_code != 0, "a published job was aborted"
