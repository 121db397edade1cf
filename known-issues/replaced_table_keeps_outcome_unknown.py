"""run stays retryable for ever if a table is replaced while a job is COMMITTING.

Control: the table is replaced after the job is COMMITTED.
"""

import contextlib
import http.client
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlparse

from support.catalog import CATALOG_TABLE, start_catalog
from support.commands import build_append, run_checked, run_command
from support.scenario import IS_CONTROL, require_setup

REFUSAL = {"message": "Expired token", "type": "NotAuthorizedException", "code": 401}
APPEND = build_append(CATALOG_TABLE, 1)

catalog, environment = start_catalog()


def is_published() -> bool:
    return (
        catalog.table_exists("billing.invoices")
        and catalog.load_table("billing.invoices").current_snapshot() is not None
    )


class ProxyHandler(BaseHTTPRequestHandler):
    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with contextlib.closing(
            http.client.HTTPConnection(urlparse(catalog.uri).netloc, timeout=30)
        ) as connection:
            headers = {"Content-Type": "application/json"}
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            status, content = response.status, response.read()
        if not IS_CONTROL and is_published():
            if self.command == "POST":
                return
            status, content = 401, json.dumps({"error": REFUSAL}).encode()
        self.send_response_only(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_POST = forward_request


server = ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Path(environment["STAGEWRITE_CATALOGS"]).open("a") as properties:
    properties.write(f"\nlake.uri=http://127.0.0.1:{server.server_port}\n")
run_checked(*APPEND, "--no-commit", environment=environment)
first_outcome = run_command(*APPEND, environment=environment)
require_setup(
    first_outcome.exit_code == (0 if IS_CONTROL else 5), f"the job has {first_outcome}"
)
schema = catalog.load_table("billing.invoices").schema()
catalog.drop_table("billing.invoices")
catalog.create_table("billing.invoices", schema)
outcomes = [run_command(*APPEND, environment=environment) for _ in range(2)]
assert outcomes[-1].exit_code in (2, 7), f"repeating resolves nothing: {outcomes[-1]}"
