"""A reverse proxy for the test catalog."""

import http.client
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlparse

from support.commands import Environment
from support.scenario import directory

Response = tuple[int, bytes]
Interceptor = Callable[[str, str, bytes, Callable[[], Response]], Response | None]


class CatalogProxy:
    """interceptor gets the method, path, body and handler; None closes the connection."""

    def __init__(self, uri: str, environment: Environment) -> None:
        self.target = urlparse(uri).netloc
        self.interceptor: Interceptor | None = None
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                method, path = self.command, self.path
                interceptor = proxy.interceptor or (lambda _m, _p, _b, send: send())
                response = interceptor(
                    method,
                    path,
                    body,
                    lambda: proxy.handle_request(method, path, body),
                )
                if response is not None:
                    self.send_response(response[0])
                    is_json = response[1].startswith(b"{")
                    self.send_header(
                        "Content-Type", "application/json" if is_json else "text/plain"
                    )
                    self.send_header("Content-Length", str(len(response[1])))
                    self.end_headers()
                    self.wfile.write(response[1])

            do_POST = do_HEAD = do_DELETE = do_GET

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.socket.listen(256)
        # Clients close their connections early.
        server.handle_error = lambda *_: None  # type: ignore[method-assign]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        lines = [
            Path(environment["STAGEWRITE_CATALOGS"]).read_text(),
            f"lake.uri={url}",
        ]
        properties = directory / "proxy.properties"
        properties.write_text("\n".join(lines))
        self.environment = {"STAGEWRITE_CATALOGS": str(properties)}

    def handle_request(self, method: str, path: str, body: bytes) -> Response:
        connection = http.client.HTTPConnection(self.target, timeout=60)
        connection.request(method, path, body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        content = response.read()
        connection.close()
        return response.status, content
