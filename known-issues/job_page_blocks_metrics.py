"""While a catalog hangs, open pages of its job block the status page and the metrics.

With CONTROL the catalog closes each connection instead.
"""

import threading
import time
from collections.abc import Callable

from support.catalog import CATALOG_TABLE, start_catalog
from support.catalog_proxy import CatalogProxy, Response
from support.commands import build_append, run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL

PAGE_COUNT = 5
# The page's script abandons a request after 10 s, and sends the next one 2 s later.
REQUEST_INTERVAL_SECONDS = 12


def drop_request(
    _method: str, _path: str, _body: bytes, _send_request: Callable[[], Response]
) -> None:
    if not IS_CONTROL:
        threading.Event().wait()


catalog, environment = start_catalog()
proxy = CatalogProxy(catalog.uri, environment)
cluster = Cluster(environment=proxy.environment)
run_checked(*build_append(CATALOG_TABLE, 1), environment=cluster.environment)
proxy.interceptor = drop_request
for _ in range(4):
    time.sleep(REQUEST_INTERVAL_SECONDS)
    for _ in range(PAGE_COUNT):
        threading.Thread(
            target=cluster.coordinator.send_request,
            args=("GET", f"/job.json?table={CATALOG_TABLE}&jobId=night-1"),
            daemon=True,
        ).start()
time.sleep(1)
start_time = time.monotonic()
status = cluster.coordinator.send_request("GET", "/_admin/metrics")[0]
elapsed_seconds = time.monotonic() - start_time
assert status == 200 and elapsed_seconds < 10, (
    f"the metrics have status={status} after {elapsed_seconds:.0f} s"
)
