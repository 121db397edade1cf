"""One job that reads a table through a catalog stops all later writes to it by path.

The table is registered in a catalog that vends read-only keys, which then replace the
nodes' own keys below the table. CONTROL reads the table by path.
"""

import json
from collections.abc import Callable

from support.catalog import CATALOG_TABLE, start_catalog
from support.catalog_proxy import CatalogProxy, Response
from support.commands import Command, build_append, run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL

TABLE = "s3://warehouse/billing/invoices"
SECRET_KEY = "6" * 64


def load_registered_table(
    method: str, path: str, _body: bytes, send_request: Callable[[], Response]
) -> Response:
    """Return the current metadata of TABLE, since the test catalog cannot read S3."""
    if "/tables/" not in path:
        return send_request()
    status, content = cluster.coordinator.send_request(method, path)
    config = {"s3.access-key-id": "reader", "s3.secret-access-key": SECRET_KEY}
    return status, json.dumps({**json.loads(content), "config": config}).encode()


catalog, environment = start_catalog()
proxy = CatalogProxy(catalog.uri, environment)
proxy.interceptor = load_registered_table
cluster = Cluster(
    environment={
        **proxy.environment,
        "STAGEWRITE_READER_ACCESS_KEY_ID": "reader",
        "STAGEWRITE_READER_SECRET_ACCESS_KEY": SECRET_KEY,
    }
)
run_checked(*build_append(TABLE, 1), environment=cluster.environment)
run_checked(
    *("run", "--table", "s3://warehouse/report", "--sql", "FROM invoices"),
    *("--input", f"invoices={TABLE if IS_CONTROL else CATALOG_TABLE}"),
    environment=cluster.environment,
)
outcome = Command(
    *build_append(TABLE, 2), environment=cluster.environment
).wait_for_exit()
assert outcome.exit_code == 0, f"the append by path failed: {outcome}"
