"""Starts store nodes, coordinators and workers, which are killed when the script ends."""

import contextlib
import http.client
import itertools
import json
import os
import resource
import socket
import subprocess
from typing import Any

import boto3
import botocore.config
import botocore.exceptions

from support.commands import (
    CREDENTIALS,
    LAUNCHER,
    TOKEN,
    Environment,
    build_environment,
)
from support.scenario import SetupError, directory, require_setup, resources, wait_until

BUCKET = "warehouse"
# Scripts that run together get disjoint ranges, below the ephemeral ports.
candidate_ports = itertools.count(int(os.environ.get("FIRST_PORT", "11000")), 2)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def reserve_port() -> int:
    """Return a port that is free, as is the next one."""
    while True:
        port = next(candidate_ports)
        with (
            contextlib.suppress(OSError),
            socket.socket() as first,
            socket.socket() as second,
        ):
            first.bind(("127.0.0.1", port))
            second.bind(("127.0.0.1", port + 1))
            return port


class Node:
    def __init__(
        self, name: str, role: str, *options: object, heap_size: str = "512m"
    ) -> None:
        self.port = reserve_port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.arguments = [role, "--port", self.port, *options]
        self.launcher = LAUNCHER
        self.heap_size = heap_size
        self.environment: Environment = {}
        self.directory = directory / name
        self.log_path = directory / f"{name}.log"

    def start_process(self) -> None:
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                [self.launcher, *map(str, self.arguments)],
                cwd=directory,
                stdout=log_file,
                stderr=log_file,
                env=build_environment(self.environment, self.heap_size),
            )
        resources.callback(self.kill_process)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def has_exited(self) -> bool:
        return self.process.poll() is not None

    def count_log_matches(self, text: str) -> int:
        return self.log_path.read_text(errors="replace").count(text)

    def send_request(
        self, method: str, path: str, body: object = None, token: str = TOKEN
    ) -> tuple[int, str]:
        """Return the HTTP status and the response body. The status is 0 without a response."""
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/json",
        }
        try:
            with contextlib.closing(
                http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
            ) as connection:
                connection.request(
                    method, path, None if body is None else json.dumps(body), headers
                )
                response = connection.getresponse()
                return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

    def is_ready(self) -> bool:
        return self.send_request("GET", "/_admin/health")[0] == 200

    def create_s3_client(self, timeout_seconds: float = 30) -> Any:
        config = botocore.config.Config(
            retries={"total_max_attempts": 1},
            read_timeout=timeout_seconds,
            max_pool_connections=64,
            proxies={},
        )
        return boto3.session.Session().client(
            "s3",
            endpoint_url=self.url,
            region_name=CREDENTIALS["AWS_REGION"],
            config=config,
            aws_access_key_id=CREDENTIALS["AWS_ACCESS_KEY_ID"],
            aws_secret_access_key=CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
        )


def get_s3_status(call: Any, **arguments: object) -> int:
    """Return the HTTP status of a boto3 call, or 0 without a response."""
    try:
        return int(
            call(**{"Bucket": BUCKET, **arguments})["ResponseMetadata"][
                "HTTPStatusCode"
            ]
        )
    except botocore.exceptions.ClientError as error:
        return int(error.response["ResponseMetadata"]["HTTPStatusCode"])
    except botocore.exceptions.BotoCoreError:
        return 0


def create_store(index: int, peer_ports: list[int]) -> Node:
    """Return one node of a store, which is not started."""
    peers = ",".join(f"127.0.0.1:{port}" for port in peer_ports)
    options = ("--peers", peers, "--node-index", index) if len(peer_ports) > 1 else ()
    return Node(
        f"store{index}",
        "store",
        "--directory",
        directory / f"store{index}",
        "--allow-fault-injection",
        *options,
    )


def create_stores(node_count: int) -> list[Node]:
    peer_ports = [reserve_port() for _ in range(node_count)]
    return [create_store(index, peer_ports) for index in range(node_count)]


def put_object(client: Any, key: str, content: bytes, **arguments: object) -> None:
    """Store an object for the setup, with retries."""
    require_setup(
        wait_until(
            lambda: (
                get_s3_status(client.put_object, Key=key, Body=content, **arguments)
                == 200
            )
        ),
        f"the PUT of {key} failed",
    )


def start_nodes(nodes: list[Node]) -> list[Node]:
    for node in nodes:
        node.start_process()
    if not wait_until(lambda: all(node.is_ready() for node in nodes)):
        logs = [node.log_path.read_text(errors="replace")[-1000:] for node in nodes]
        raise SetupError("the nodes did not become ready:\n" + "\n".join(logs))
    return nodes


def build_store_environment(url: str) -> Environment:
    return {"AWS_ENDPOINT_URL": url, "STAGEWRITE_S3_ENDPOINTS": url}


class Cluster:
    """One store node, one coordinator and the workers."""

    def __init__(
        self,
        worker_count: int = 1,
        slot_count: int = 1,
        slot_memory: str = "500MB",
        heap_size: str = "1g",
        environment: Environment | None = None,
    ) -> None:
        self.store = create_stores(1)[0]
        self.coordinator = Node("coordinator", "coordinator", heap_size="4g")
        self.workers = [
            Node(
                f"worker{index}",
                "worker",
                "--slots",
                slot_count,
                "--slot-memory",
                slot_memory,
                "--directory",
                directory,
                heap_size=heap_size,
            )
            for index in range(worker_count)
        ]
        self.environment = {
            **build_store_environment(self.store.url),
            "STAGEWRITE_COORDINATORS": self.coordinator.url,
        }
        nodes = [self.store, self.coordinator, *self.workers]
        for node in nodes:
            node.environment = {**self.environment, **(environment or {})}
        start_nodes(nodes)
