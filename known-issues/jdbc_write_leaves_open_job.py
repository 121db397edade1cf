"""A JDBC write whose coordinator was killed leaves an open job without a client.

Control: the write finishes before the kill.
"""

import subprocess

from support.commands import TOKEN, run_checked
from support.nodes import reserve_port, start_nodes
from support.proxy import WAREHOUSE_URL, ProxiedStore, run_statement
from support.scenario import (
    IS_CONTROL,
    ROOT,
    SETUP_TIMEOUT_SECONDS,
    directory,
    require_setup,
    resources,
    wait_until,
)

CLIENT_SOURCE = """
class Client {
  public static void main(String[] arguments) throws Exception {
    try (var connection = java.sql.DriverManager.getConnection(arguments[0])) {
      connection.createStatement().executeUpdate("INSERT INTO t VALUES (1)");
    }
  }
}
"""
ABORT_TIMEOUT_SECONDS = 5

require_setup(any(ROOT.glob("jdbc/target/*.jar")), "run ./mvnw -DskipTests package")
store = ProxiedStore()
sql_port = reserve_port()
coordinator = store.start_cluster("--sql-port", sql_port)


def list_open_jobs() -> list[str]:
    result = run_checked(
        "job",
        "list",
        "--table",
        f"{WAREHOUSE_URL}/t",
        environment=store.environment,
    )
    return [job["jobId"] for job in result["jobs"] if job["status"] == "OPEN"]


run_statement(coordinator, "CREATE TABLE t (id INTEGER)")
store.blocked_pattern = r"PUT .*\.parquet"
source_path = directory / "Client.java"
source_path.write_text(CLIENT_SOURCE)
client = subprocess.Popen(
    [
        "java",
        "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "-cp",
        f"{ROOT}/jdbc/target/*",
        source_path,
        f"jdbc:stagewrite://127.0.0.1:{sql_port}/?useEncryption=false&token={TOKEN}",
    ]
)
resources.callback(client.kill)
store.wait_for_blocked_request()
if IS_CONTROL:
    store.is_unblocked.set()
    require_setup(client.wait(SETUP_TIMEOUT_SECONDS) == 0, "the write failed")
coordinator.kill_process()
client.wait(SETUP_TIMEOUT_SECONDS)
store.is_unblocked.set()
start_nodes([coordinator])
run_statement(coordinator, "INSERT INTO t VALUES (2)")
assert wait_until(lambda: not list_open_jobs(), ABORT_TIMEOUT_SECONDS), (
    f"the jobs {list_open_jobs()} stay open"
)
