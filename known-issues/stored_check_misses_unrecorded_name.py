"""A stored check reads an input named as its catalog table was under release 0.2.0.

It also reads t, like a check that compares the result with an input.
"""

from support.catalog import start_catalog
from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

catalog, environment = start_catalog()
source = write_parquet(directory / "invoices.parquet", "SELECT 1 AS id")
OPTIONS = (
    "--mode",
    "append",
    "--sql",
    "FROM invoices",
    "--input",
    f"invoices={source}",
)
CHECK = (
    "stagewrite.check.unique=FROM t WHERE id IN "
    "(SELECT id FROM invoices GROUP BY 1 HAVING count(*) > 1)"
)
run_checked(
    *("run", "--table", "iceberg://lake/billing/invoices", "--job-id", "night-1"),
    *(*OPTIONS, "--property", CHECK),
    environment=environment,
)
# Release 0.2.0 recorded no names.
if not IS_CONTROL:
    with catalog.load_table("billing.invoices").transaction() as transaction:
        transaction.remove_properties("stagewrite.state-paths")
name = "customer_invoices"
catalog.rename_table("billing.invoices", f"billing.{name}")
outcome = run_command(
    *(
        "run",
        "--table",
        f"iceberg://lake/billing/{name}",
        "--job-id",
        "night-2",
        *OPTIONS,
    ),
    environment=environment,
)
ids = catalog.load_table(f"billing.{name}").scan().to_arrow()["id"].to_pylist()
assert ids == [1], (
    f"exit_code={outcome.exit_code} and ids={ids}, expected exit code 6 and [1]"
)
