"""If the manifest of a partitioned range cannot be encoded, run waits without limit.

The table's spec has one field id twice, as Iceberg leaves it after a partition field is
dropped in format version 1 and added again in version 2. Control: the ids differ.
"""

import json
import urllib.request

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import Command, build_append
from support.scenario import IS_CONTROL

catalog, environment = start_catalog()
catalog.create_table("billing.invoices", pyarrow.schema([("night", "int32")]))
fields = [
    {"source-id": 1, "field-id": 1000, "name": "night_1000", "transform": "void"},
    {
        "source-id": 1,
        "field-id": 1001 if IS_CONTROL else 1000,
        "name": "night",
        "transform": "identity",
    },
]
updates = [
    {"action": "add-spec", "spec": {"spec-id": 1, "fields": fields}},
    {"action": "set-default-spec", "spec-id": -1},
]
request = urllib.request.Request(
    f"{catalog.uri.rstrip('/')}/v1/namespaces/billing/tables/invoices",
    json.dumps({"requirements": [], "updates": updates}).encode(),
    {"Content-Type": "application/json"},
)
urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
outcome = Command(
    *build_append(CATALOG_TABLE, 1), environment=environment
).wait_for_exit(40)
assert outcome.exit_code is not None, f"the job still runs: {outcome.error}"
