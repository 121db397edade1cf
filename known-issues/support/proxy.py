"""Forwards the two peer ports of a store node."""

import contextlib
import socket
import threading

from support.nodes import reserve_port


class PeerProxy:
    def __init__(self, target_port: int) -> None:
        self.port = reserve_port()
        for offset in (0, 1):
            listener = socket.create_server(("127.0.0.1", self.port + offset))
            threading.Thread(
                target=self.accept_connections,
                args=(listener, target_port + offset),
                daemon=True,
            ).start()

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            client = listener.accept()[0]
            server = socket.socket()
            if server.connect_ex(("127.0.0.1", target_port)) != 0:
                client.close()
                server.close()
                continue
            for source, target in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes, args=(source, target), daemon=True
                ).start()

    @staticmethod
    def copy_bytes(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 18):
                target.sendall(content)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
