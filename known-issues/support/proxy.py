"""A store behind an HTTP proxy that blocks or fails selected requests."""

import contextlib
import http.client
import json
import re
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from support.commands import LAUNCHER
from support.nodes import (
    BUCKET,
    Node,
    build_store_environment,
    create_stores,
    start_nodes,
)
from support.scenario import SETUP_TIMEOUT_SECONDS, directory, require_setup, wait_until

WAREHOUSE_URL = f"s3://{BUCKET}/tables"
LISTING_PATTERN = r"GET .*[?&]list-type="


class ProxiedStore:
    """One store node. Patterns are regular expressions over 'METHOD /bucket/key'."""

    def __init__(self) -> None:
        (self.node,) = start_nodes(create_stores(1))
        self.blocked_pattern: str | None = None
        self.failing_pattern: str | None = None
        self.has_blocked_request = threading.Event()
        self.is_unblocked = threading.Event()
        store = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle(self) -> None:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    super().handle()

            def forward_request(self) -> None:
                store.forward_request(self)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.environment = {
            **build_store_environment(f"http://127.0.0.1:{server.server_port}"),
            "STAGEWRITE_WAREHOUSE": WAREHOUSE_URL,
        }

    def forward_request(self, handler: BaseHTTPRequestHandler) -> None:
        body = handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        request = f"{handler.command} {handler.path}"
        if self.failing_pattern and re.match(self.failing_pattern, request):
            handler.send_error(503)
            return
        if self.blocked_pattern and re.match(self.blocked_pattern, request):
            self.has_blocked_request.set()
            self.is_unblocked.wait()
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.node.port, timeout=60)
        ) as connection:
            connection.request(
                handler.command, handler.path, body, dict(handler.headers)
            )
            response = connection.getresponse()
            content = response.read()
        handler.send_response_only(response.status)
        for name, value in response.getheaders():
            if name.lower() == "transfer-encoding":
                handler.send_header("Content-Length", str(len(content)))
            else:
                handler.send_header(name, value)
        handler.end_headers()
        handler.wfile.write(content)

    def wait_for_blocked_request(self) -> None:
        require_setup(
            self.has_blocked_request.wait(SETUP_TIMEOUT_SECONDS),
            f"no request matched {self.blocked_pattern!r}",
        )

    def start_cluster(
        self, *coordinator_options: object, launcher: Path = LAUNCHER
    ) -> Node:
        """Start a coordinator and a worker that use the proxy, and return the former."""
        coordinator = Node(
            "coordinator", "coordinator", *coordinator_options, heap_size="2g"
        )
        worker = Node(
            "worker",
            "worker",
            "--slots",
            1,
            "--slot-memory",
            "500MB",
            "--directory",
            directory,
            heap_size="1g",
        )
        for node in (coordinator, worker):
            node.launcher = launcher
            node.environment = {
                **self.environment,
                "STAGEWRITE_COORDINATORS": coordinator.url,
            }
        start_nodes([coordinator, worker])
        return coordinator


def call_operation(coordinator: Node, operation: str, request: object) -> Any:
    """Return the response of an HTTP operation, after any 503 of a starting node."""
    responses: list[tuple[int, str]] = []

    def send_request() -> bool:
        responses.append(
            coordinator.send_request("POST", f"/api/v2/{operation}", request)
        )
        return responses[-1][0] != 503

    wait_until(send_request)
    status, body = responses[-1]
    require_setup(status == 200, f"{operation} has the status {status}: {body}")
    return json.loads(body)


def run_statement(coordinator: Node, sql: str, script_id: str | None = None) -> Any:
    """Poll one statement until it has finished, and return the last response."""
    request = {"script": {"jobId": script_id or uuid.uuid4().hex, "sql": sql}}
    while True:
        response = call_operation(coordinator, "sql", request)
        if response.get("isFinished"):
            return response
