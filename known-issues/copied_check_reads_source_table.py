"""A stored check that another engine copied with a table's properties reads the source.

The check names its table, invoices. A backfill of the copy from that table has an input
of the same name, so its violation is published. Control: the check names its table t.
"""

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL, require_setup

catalog, environment = start_catalog()
run_checked(*build_append(CATALOG_TABLE, 1), environment=environment)
check_sql = f"FROM {'t' if IS_CONTROL else 'invoices'} WHERE night < 0"
with catalog.load_table("billing.invoices").transaction() as transaction:
    transaction.set_properties({"stagewrite.check.positive": check_sql})
refusal = run_command(*build_append(CATALOG_TABLE, -1), environment=environment)
require_setup(refusal.exit_code == 6, f"the source's check has {refusal}")
invoices = catalog.load_table("billing.invoices")
catalog.create_table(
    "billing.invoices_v2", invoices.schema(), properties=invoices.properties
)
outcome = run_command(
    *("run", "--table", f"{CATALOG_TABLE}_v2", "--input", f"invoices={CATALOG_TABLE}"),
    *("--sql", "SELECT -night AS night FROM invoices"),
    environment=environment,
)
rows = catalog.load_table("billing.invoices_v2").scan().to_arrow().to_pylist()
assert not rows, f"a violation of the stored check is published: rows={rows}"
require_setup(outcome.exit_code in (2, 6), f"the backfill has {outcome}")
