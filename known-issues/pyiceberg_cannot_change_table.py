"""pyiceberg cannot delete from a catalog table that a job has written.

It mishandles manifest entries that inherit their snapshot id. Control: it appends.
"""

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import run_checked
from support.scenario import IS_CONTROL

catalog, environment = start_catalog()
rows = pyarrow.table({"id": [0, 1, 2]})
table = catalog.create_table("billing.invoices", rows.schema)
if IS_CONTROL:
    table.append(rows)
else:
    run_checked(
        "run",
        "--table",
        CATALOG_TABLE,
        "--mode",
        "append",
        "--job-id",
        "nightly",
        "--sql",
        "SELECT range AS id FROM range(3)",
        environment=environment,
    )
try:
    table.refresh().delete("id = 1")
except ValueError as error:
    raise AssertionError(f"pyiceberg's delete fails: {error}") from error
