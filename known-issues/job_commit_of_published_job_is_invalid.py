"""job commit exits as invalid input for a published job whose outcome is unknown.

The catalog applies the commit, its response is lost, and it then refuses the token.
Control: the job is repeated with run, which exits with code 5.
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
COMMIT = ("job", "commit", "--table", CATALOG_TABLE, "--job-id", "night-1")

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
        if is_published():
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
    first_outcome.exit_code == 5 and is_published(), f"the job has {first_outcome}"
)
outcome = run_command(*(APPEND if IS_CONTROL else COMMIT), environment=environment)
assert outcome.exit_code == 5, f"a published job has {outcome}, expected exit code 5"
