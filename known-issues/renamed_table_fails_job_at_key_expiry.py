"""A running job fails if its vended keys expire while its table has another name.

The table gets its name back after 40 s. The nodes' own keys have no access below it.
CONTROL leaves the name unchanged. ROLE=input renames the job's input, FAULT=outage makes
the catalog answer 500 instead, and OWN_ACCESS=1 admits the nodes' own keys.
"""

import collections
import http.client
import json
import os
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow
import pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog

from support.catalog import CATALOG_TABLE, start_catalog
from support.catalog_proxy import CatalogProxy, Response
from support.commands import CREDENTIALS, Command, run_checked
from support.nodes import Node, create_stores, reserve_port, start_nodes
from support.scenario import IS_CONTROL, directory, require_setup, wait_until

FILE_COUNT = 400
LIFETIME_SECONDS = 6
FAULT_SECONDS = int(os.environ.get("FAULT_SECONDS", "40"))
SECRET_KEY = CREDENTIALS["AWS_SECRET_ACCESS_KEY"]
SCHEMA = pyarrow.schema([("night", pyarrow.int64())])
request_counts = collections.Counter[str]()
store_delay = threading.Event()
catalog_outage = threading.Event()


def add_credentials(
    _method: str, path: str, _body: bytes, send_request: Callable[[], Response]
) -> Response:
    if catalog_outage.is_set():
        return 500, b"unavailable"
    status, content = send_request()
    if status != 200 or b'"metadata"' not in content or "/report" in path:
        return status, content
    expiry_millis = str(int((time.time() + LIFETIME_SECONDS) * 1000))
    config = {
        "s3.access-key-id": CREDENTIALS["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": SECRET_KEY,
        "s3.session-token": expiry_millis,
        "s3.session-token-expires-at-ms": expiry_millis,
    }
    return status, json.dumps({**json.loads(content), "config": config}).encode()


class StoreHandler(BaseHTTPRequestHandler):
    """Requires an unexpired session token below the table, with the errors of AWS."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith("/warehouse/invoices/"):
            token = self.headers.get("x-amz-security-token")
            if token is None and os.environ.get("OWN_ACCESS") != "1":
                return self.send_s3_error(403, "AccessDenied")
            if token is not None and int(token) < time.time() * 1000:
                return self.send_s3_error(400, "ExpiredToken")
            request_counts["own" if token is None else "vended"] += 1
            if store_delay.is_set() and self.path.endswith(".parquet"):
                request_counts["delayed"] += 1
                time.sleep(2)
        connection = http.client.HTTPConnection("127.0.0.1", store.port, timeout=60)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        content = response.read()
        connection.close()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        if response.getheader("Content-Length") is None:
            self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)
        return None

    do_PUT = do_POST = do_HEAD = do_DELETE = do_GET

    def send_s3_error(self, status: int, code: str) -> None:
        request_counts[code] += 1
        content = f"<Error><Code>{code}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    def log_message(self, *_: object) -> None:
        pass


def build_copy(source: object, table: str) -> tuple[object, ...]:
    return (
        *("run", "--table", table, "--mode", "append", "--batch-size", 0),
        *("--job-id", "copy", "--sql", "FROM source", "--input", f"source={source}"),
    )


catalog, catalog_environment = start_catalog()
proxy = CatalogProxy(catalog.uri, catalog_environment)
proxy.interceptor = add_credentials
store = start_nodes(create_stores(1))[0]
gateway = ThreadingHTTPServer(("127.0.0.1", reserve_port()), StoreHandler)
gateway.socket.listen(256)
threading.Thread(target=gateway.serve_forever, daemon=True).start()
coordinator = Node("coordinator", "coordinator", heap_size="2g")
worker = Node(
    *("worker", "worker", "--slots", 1, "--slot-memory", "500MB"),
    *("--directory", directory),
    heap_size="1g",
)
environment = coordinator.environment = worker.environment = {
    **proxy.environment,
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{gateway.server_port}",
    "STAGEWRITE_COORDINATORS": coordinator.url,
}
start_nodes([coordinator, worker])
for table_name in ("invoices", "report"):
    catalog.create_table(
        f"billing.{table_name}", SCHEMA, location=f"s3://warehouse/{table_name}"
    )
(directory / "input").mkdir()
for night in range(FILE_COUNT):
    pyarrow.parquet.write_table(
        pyarrow.table({"night": [night]}), directory / f"input/{night}.parquet"
    )
arguments = build_copy(directory / "input", CATALOG_TABLE)
output_name = "billing.invoices"
if os.environ.get("ROLE") == "input":
    run_checked(*arguments, environment=environment)
    arguments = build_copy(CATALOG_TABLE, "iceberg://lake/billing/report")
    output_name = "billing.report"

store_delay.set()
job = Command(*arguments, environment=environment)
# The planner reads fewer files, so batches are running.
wait_until(lambda: request_counts["delayed"] > 10 or job.has_exited())
require_setup(not job.has_exited(), f"the job ended: {job.error_path.read_text()}")
if os.environ.get("FAULT") == "outage":
    catalog_outage.set()
    time.sleep(FAULT_SECONDS)
    catalog_outage.clear()
elif not IS_CONTROL:
    catalog.rename_table("billing.invoices", "billing.renamed")
    time.sleep(FAULT_SECONDS)
    catalog.rename_table("billing.renamed", "billing.invoices")
store_delay.clear()
outcome = job.wait_for_exit()
print(f"request_counts={dict(request_counts)}")
assert outcome.exit_code == 0, f"the job has {outcome}, expected exit code 0"
reader_properties = {
    "uri": catalog.uri,
    "s3.endpoint": store.url,
    "s3.region": CREDENTIALS["AWS_REGION"],
    "s3.access-key-id": CREDENTIALS["AWS_ACCESS_KEY_ID"],
    "s3.secret-access-key": SECRET_KEY,
}
rows = RestCatalog("lake", **reader_properties).load_table(output_name).scan()
nights = sorted(rows.to_arrow()["night"].to_pylist())
assert nights == list(range(FILE_COUNT)), f"nights={nights}"
