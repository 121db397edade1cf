"""A Trino server of one process, from the installation in TRINO_HOME."""

import os
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

from trino.dbapi import connect

from local_cluster import wait_until

QUICK_START_OPTIONS = ("-XX:ActiveProcessorCount=4", "-XX:TieredStopAtLevel=1")


class TrinoClient:
    def __init__(self, port):
        self.connection = connect("127.0.0.1", port, user="test", timezone="UTC")

    def run_sql(self, sql):
        return self.connection.cursor().execute(sql).fetchall()


def write_properties(file, properties):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))


@contextmanager
def start_trino(
    directory, properties_by_catalog, variables, options=QUICK_START_OPTIONS
):
    """Yield the client of a new server that has only the Iceberg connector."""
    home_directory = Path(os.environ["TRINO_HOME"])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (directory / "plugin").mkdir()
    (directory / "plugin/iceberg").symlink_to(home_directory / "plugin/iceberg")
    write_properties(
        directory / "etc/config.properties",
        {
            "node.environment": "test",
            "node.bind-ip": "127.0.0.1",
            "node.internal-address": "127.0.0.1",
            "http-server.http.port": port,
            "discovery.uri": f"http://127.0.0.1:{port}",
        },
    )
    for name, properties in properties_by_catalog.items():
        write_properties(directory / f"etc/catalog/{name}.properties", properties)
    log_file = directory / "server.log"
    with log_file.open("w") as log:
        process = subprocess.Popen(
            [
                Path(os.environ["TRINO_JAVA_HOME"]) / "bin/java",
                "-Xmx2g",
                "-XX:+UseG1GC",
                *options,
                "-XX:ReservedCodeCacheSize=256m",
                "-Djdk.attach.allowAttachSelf=true",
                "-Dconfig=etc/config.properties",
                "-cp",
                home_directory / "lib/*",
                "io.trino.server.TrinoServer",
            ],
            cwd=directory,
            env=variables,
            stdout=log,
            stderr=log,
        )

    def is_started():
        assert process.poll() is None, log_file.read_text()[-5000:]
        return "SERVER STARTED" in log_file.read_text()

    try:
        wait_until(is_started)
        yield TrinoClient(port)
    finally:
        process.kill()
        process.wait()
