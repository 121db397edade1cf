"""A dropped table's location stays unusable if its catalog answers 403 for that name.

The vended keys have an expiry time, which has passed. With CONTROL the catalog answers 404.
"""

import json
import time
from collections.abc import Callable

import pyarrow

from support.catalog import CATALOG_TABLE, start_catalog
from support.catalog_proxy import CatalogProxy, Response
from support.commands import CREDENTIALS, Command, build_append, run_checked
from support.nodes import Cluster, start_nodes
from support.scenario import IS_CONTROL

LOCATION = "s3://warehouse/invoices"
LIFETIME_SECONDS = 4
SECRET_KEY = CREDENTIALS["AWS_SECRET_ACCESS_KEY"]
vended_key_ids: list[str] = []


def add_credentials(
    _method: str, _path: str, _body: bytes, send_request: Callable[[], Response]
) -> Response:
    status, content = send_request()
    if status == 404 and not IS_CONTROL:
        error = {"code": 403, "type": "ForbiddenException", "message": "No grant"}
        return 403, json.dumps({"error": error}).encode()
    if status != 200 or b'"metadata"' not in content:
        return status, content
    expiry_millis = int((time.time() + LIFETIME_SECONDS) * 1000)
    config = {
        "s3.session-token-expires-at-ms": str(expiry_millis),
        "s3.access-key-id": vended_key_ids[-1],
        "s3.secret-access-key": SECRET_KEY,
    }
    return status, json.dumps({**json.loads(content), "config": config}).encode()


def replace_vended_key(key_id: str) -> None:
    """Make the store accept key_id in place of the previous vended key."""
    vended_key_ids.append(key_id)
    cluster.store.kill_process()
    cluster.store.environment = {
        "STAGEWRITE_SECONDARY_ACCESS_KEY_ID": key_id,
        "STAGEWRITE_SECONDARY_SECRET_ACCESS_KEY": SECRET_KEY,
    }
    start_nodes([cluster.store])


catalog, environment = start_catalog()
proxy = CatalogProxy(catalog.uri, environment)
proxy.interceptor = add_credentials
cluster = Cluster(environment=proxy.environment)
replace_vended_key("first")
catalog.create_table(
    "billing.invoices", pyarrow.schema([("night", pyarrow.int32())]), location=LOCATION
)
run_checked(*build_append(CATALOG_TABLE, 1), environment=cluster.environment)

catalog.drop_table("billing.invoices")
client = cluster.store.create_s3_client()
for entry in client.list_objects_v2(Bucket="warehouse", Prefix="invoices/")["Contents"]:
    client.delete_object(Bucket="warehouse", Key=entry["Key"])
replace_vended_key("second")
time.sleep(2 * LIFETIME_SECONDS)
outcome = Command(
    *build_append(LOCATION, 2), environment=cluster.environment
).wait_for_exit()
assert outcome.exit_code == 0, f"the append by path failed: {outcome}"
