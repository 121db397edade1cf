"""The operator under Airflow's scheduler and API server. bin/test-airflow runs it."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
import urllib3

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, run_program, wait_until
from stagewrite import Query

CRASHING_DAG = """
import os, signal
from airflow.sdk import DAG
from stagewrite.airflow import StagewriteOperator

class CrashingOperator(StagewriteOperator):
    def execute(self, context):
        result = super().execute(context)
        if context["ti"].try_number == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

with DAG("crashing", default_args={"retries": 1, "retry_delay": 0}):
    for mode in ("append", "overwrite"):
        CrashingOperator(task_id=mode, conn_id="stagewrite", mode=mode, sql="rows.sql",
                         table="{{ var.value.warehouse }}/" + mode,
                         job_id="day-{{ ds }}" if mode == "append" else None)
"""

NESTED_DAG = """
from airflow.sdk import DAG, get_current_context, task
from stagewrite.airflow import StagewriteOperator

@task
def load(item):
    context = get_current_context()
    table = context["var"]["value"].get("warehouse") + "/items"
    return StagewriteOperator(task_id="inner", conn_id="stagewrite", mode="append", table=table,
                              sql=f"SELECT {item} AS id", job_id=f"item-{item}").execute(context)

with DAG("nested"):
    load(0)
    load.override(task_id="mapped").expand(item=[1, 2])

@task
def load_concurrently(**context):
    import concurrent.futures, faulthandler
    warehouse = context["var"]["value"].get("warehouse")
    def write_table(index):
        StagewriteOperator(task_id="inner", conn_id="stagewrite", table=f"{warehouse}/table{index}",
                           sql=f"SELECT {index} AS id").execute(context)
    # Ends a task that hangs.
    faulthandler.dump_traceback_later(60, file=2, exit=True)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(write_table, range(8)))

with DAG("threaded"):
    load_concurrently()
"""

SEVERAL_OPERATORS_DAG = """
import pathlib
from airflow.sdk import DAG, get_current_context, task
from stagewrite.airflow import StagewriteOperator

@task(retries=1, retry_delay=0)
def load(mode, job_ids):
    context = get_current_context()
    table = context["var"]["value"].get("warehouse") + "/" + mode
    for item, job_id in enumerate(job_ids):
        pathlib.Path(table.removeprefix("file://") + ".csv").write_text(f"id\\n{item}\\n")
        query = {"sql": "FROM staged", "inputs": {"staged": table + ".csv"}} if mode == "append" else {"sql": "SELECT 1 AS id"}
        StagewriteOperator(task_id=f"write_{item}_{context['ti'].try_number}", conn_id="stagewrite", mode=mode, table=table, job_id=job_id, **query).execute(context)
    if context["ti"].try_number == 1:
        raise RuntimeError("try_number=1 fails after its commits")

with DAG("nested_appends"):
    load("append", ["a", "b", "c"])
with DAG("missing_job_id"):
    load("append", [None])
with DAG("nested_overwrite"):
    load("overwrite", [None])
"""

# The JSON file beside it stands for edits of the DAG.
EDITED_DAG = """
import json, pathlib
from airflow.sdk import DAG, task
from stagewrite.airflow import StagewriteOperator

settings = json.loads(pathlib.Path(__file__).with_suffix(".json").read_text())
with DAG("edited"):
    @task
    def list_items():
        return [{"item": item} for item in settings["items"]]

    table = "{{ var.value.warehouse }}/"
    common = {"conn_id": "stagewrite", "mode": "append"}
    StagewriteOperator(task_id=settings["name"], table=table + "single", sql="SELECT 1 AS id", job_id="{{ ts }}", **common)
    StagewriteOperator(task_id="overwrite", table=table + "overwritten", sql="SELECT 1 AS id", conn_id="stagewrite")
    StagewriteOperator.partial(
        task_id="mapped", table=table + "mapped", sql=settings["sql"],
        job_id="{{ ds }}-{{ task.parameters.item }}", **common
    ).expand(parameters=list_items())
    StagewriteOperator.partial(
        task_id="indexed", table=table + "indexed", sql="SELECT {{ params.id }} AS id",
        job_id="{{ ds }}-{{ params.id }}", **common
    ).expand(params=[{"id": 1}, {"id": 2}])
"""
INITIAL_SETTINGS = {
    "name": "load",
    "items": ["b"],
    "sql": "SELECT $item AS item, '{{ ds }}' AS day",
}


class Airflow:
    """A client of Airflow's REST API."""

    def __init__(self, url, home_directory, variables):
        self.variables = variables
        self.url = url
        self.home_directory = home_directory
        retries = urllib3.Retry(total=240, backoff_factor=0.5, backoff_max=0.5)
        response = urllib3.request(
            "GET", f"{url}/auth/token", retries=retries, timeout=60
        )
        self.headers = {"Authorization": f"Bearer {response.json()['access_token']}"}

    def call_api(self, method, path, **body):
        response = urllib3.request(
            method,
            f"{self.url}/api/v2/{path}",
            json=body or None,
            headers=self.headers,
            timeout=60,
        )
        assert response.status < 300, response.data
        return response.json() if response.data else None

    def get_scheduler_heartbeat(self):
        health = self.call_api("GET", "monitor/health")
        return health["scheduler"]["latest_scheduler_heartbeat"]

    def await_executor_events(self, tasks):
        """Wait until the scheduler has committed the exit of each task that ran.

        SQLite has no row locks, so the scheduler exits with StaleDataError if a
        request clears or deletes a task while it records that task's exit.
        """
        keys = [
            "task instance TaskInstanceKey(dag_id={dag_id!r}, task_id={task_id!r}, "
            "run_id={dag_run_id!r}, try_number={try_number}, "
            "map_index={map_index})".format(**task)
            for task in tasks
            if task["state"] in ("success", "failed")
        ]
        log_file = self.home_directory / "scheduler.log"
        wait_until(lambda: all(key in log_file.read_text() for key in keys))
        # The scheduler's loop commits the events before its next heartbeat.
        heartbeat = self.get_scheduler_heartbeat()
        wait_until(lambda: self.get_scheduler_heartbeat() != heartbeat)


class DagRun:
    """A manual run for the day `run_id`."""

    def __init__(self, airflow, dag_id, run_id, warehouse_directory):
        self.airflow, self.dag_id, self.run_id = airflow, dag_id, run_id
        self.path = f"dags/{dag_id}/dagRuns/{run_id}"
        airflow.call_api(
            "PATCH",
            "variables/warehouse",
            key="warehouse",
            value=f"file://{warehouse_directory}",
        )
        airflow.call_api(
            "POST",
            f"dags/{dag_id}/dagRuns",
            dag_run_id=run_id,
            logical_date=f"{run_id}T00:00:00Z",
        )

    def await_tasks(self):
        """Return the final state and try number of each task."""
        wait_until(
            lambda: (
                self.airflow.call_api("GET", self.path)["state"]
                in ("success", "failed")
            )
        )
        response = self.airflow.call_api("GET", f"{self.path}/taskInstances")
        self.airflow.await_executor_events(response["task_instances"])
        return {
            task["task_id"]: (task["state"], task["try_number"])
            for task in response["task_instances"]
        }

    def clear_tasks(self, **options):
        self.airflow.call_api("POST", f"{self.path}/clear", dry_run=False, **options)

    def get_result(self, task_id):
        path = f"{self.path}/taskInstances/{task_id}/xcomEntries/return_value"
        return self.airflow.call_api("GET", path)["value"]

    def read_log(self, task_id, try_number):
        file = self.airflow.home_directory / (
            f"logs/dag_id={self.dag_id}/run_id={self.run_id}"
            f"/task_id={task_id}/attempt={try_number}.log"
        )
        return file.read_text() if file.exists() else ""


@contextmanager
def run_component(arguments, variables, log_file):
    with log_file.open("w") as log:
        process = subprocess.Popen(
            ["airflow", *arguments],
            env=variables,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@pytest.fixture(scope="module")
def airflow(cluster, tmp_path_factory):
    home_directory = tmp_path_factory.mktemp("airflow")
    shutil.copytree(PROJECT_DIRECTORY / "examples/airflow", home_directory / "dags")
    (home_directory / "dags/crashing.py").write_text(CRASHING_DAG)
    (home_directory / "dags/nested.py").write_text(NESTED_DAG)
    (home_directory / "dags/several_operators.py").write_text(SEVERAL_OPERATORS_DAG)
    (home_directory / "dags/edited.py").write_text(EDITED_DAG)
    (home_directory / "dags/edited.json").write_text(json.dumps(INITIAL_SETTINGS))
    (home_directory / "dags/rows.sql").write_text("SELECT '{{ ds }}' AS day")
    with socket.create_server(("127.0.0.1", 0)) as reserved_socket:
        port = reserved_socket.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    connection = {
        "conn_type": "generic",
        "password": cluster.variables["STAGEWRITE_TOKEN"],
        "extra": {"coordinators": cluster.variables["STAGEWRITE_COORDINATORS"]},
    }
    variables = BASE_VARIABLES | {
        "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(PROJECT_DIRECTORY / "python/src"),
        "AIRFLOW_HOME": str(home_directory),
        "AIRFLOW_CONN_STAGEWRITE": json.dumps(connection),
        "AIRFLOW__API__BASE_URL": url,
        "AIRFLOW__CORE__EXECUTION_API_SERVER_URL": f"{url}/execution/",
        "AIRFLOW__CORE__DAGS_ARE_PAUSED_AT_CREATION": "false",
        "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
        # By default, "dags reserialize" ignores an edit within 30 s of the last one.
        "AIRFLOW__CORE__MIN_SERIALIZED_DAG_UPDATE_INTERVAL": "0",
        "AIRFLOW__CORE__PARALLELISM": "2",
        "AIRFLOW__CORE__SIMPLE_AUTH_MANAGER_ALL_ADMINS": "true",
        "AIRFLOW__SCHEDULER__SCHEDULER_HEARTBEAT_SEC": "1",
        "AIRFLOW__SCHEDULER__USE_JOB_SCHEDULE": "false",
    }
    for command in ("db migrate", "dags reserialize", "variables set warehouse unset"):
        run_program("airflow", *command.split(), variables=variables)
    with ExitStack() as stack:
        for arguments in (
            ["api-server", "--host=127.0.0.1", f"--port={port}"],
            ["scheduler", "--skip-serve-logs"],
        ):
            log_file = home_directory / f"{arguments[0]}.log"
            stack.enter_context(run_component(arguments, variables, log_file))
        yield Airflow(url, home_directory, variables)


def write_shipments(warehouse_directory, day, rows):
    file = warehouse_directory / f"incoming/{day}/shipments.csv"
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(f"shipment_id,customer,charge\n{rows}")


def test_example_after_failed_check_and_clears(airflow, cluster, client, tmp_path):
    write_shipments(tmp_path, "2025-01-07", "1,acme,10\n2,acme,-5\n")
    run = DagRun(airflow, "nightly_invoices", "2025-01-07", tmp_path)
    assert run.await_tasks()["append_shipments"] == ("failed", 1)
    assert "VERIFICATION_MISMATCH" in run.read_log("append_shipments", 1)

    write_shipments(tmp_path, "2025-01-07", "1,acme,10\n2,acme,5\n")
    run.clear_tasks()
    assert run.await_tasks() == {
        "append_shipments": ("success", 2),
        "rebuild_totals": ("success", 1),
    }
    run.clear_tasks()
    assert run.await_tasks() == {
        "append_shipments": ("success", 3),
        "rebuild_totals": ("success", 2),
    }

    assert "This try wrote nothing" in run.read_log("append_shipments", 3)
    assert len(client.get_history(f"file://{tmp_path}/ledger")) == 1
    assert run.get_result("rebuild_totals")["version"] == 2
    assert cluster.read_rows(
        tmp_path / "totals", "SELECT customer, total::INTEGER FROM t"
    ) == [["acme", 15]]


def test_clear_replaces_running_job(airflow, cluster, tmp_path):
    write_shipments(tmp_path, "2025-01-08", "1,acme,10\n")
    with cluster.pause_worker():
        run = DagRun(airflow, "nightly_invoices", "2025-01-08", tmp_path)
        wait_until(lambda: "RUNNING, 0 rows" in run.read_log("append_shipments", 1))
        write_shipments(tmp_path, "2025-01-08", "1,acme,200\n")
        run.clear_tasks()
        wait_until(lambda: "RUNNING, 0 rows" in run.read_log("append_shipments", 2))

    assert run.await_tasks()["append_shipments"] == ("success", 2)
    jobs = cluster.run_command("job", "list", "--table", tmp_path / "ledger")["jobs"]
    assert sorted(job["status"] for job in jobs) == ["ABORTED", "COMMITTED"]
    assert cluster.read_rows(tmp_path / "ledger", "SELECT charge FROM t") == [[200]]


def test_task_marked_failed_publishes_nothing(airflow, cluster, client, tmp_path):
    write_shipments(tmp_path, "2025-01-10", "1,acme,10\n")
    with cluster.pause_worker():
        run = DagRun(airflow, "nightly_invoices", "2025-01-10", tmp_path)
        wait_until(lambda: "RUNNING, 0 rows" in run.read_log("append_shipments", 1))
        airflow.call_api("PATCH", run.path, state="failed")
        wait_until(lambda: "The job continues" in run.read_log("append_shipments", 1))

    table = f"file://{tmp_path}/ledger"
    (job_id,) = client.list_job_ids(table)
    client.follow_job(table, job_id)
    assert client.get_history(table) == []


def test_retry_after_crash_repeats_no_row(airflow, cluster, client, tmp_path):
    run = DagRun(airflow, "crashing", "2025-01-09", tmp_path)

    assert run.await_tasks() == {"append": ("success", 2), "overwrite": ("success", 2)}
    for mode, version_count in (("append", 1), ("overwrite", 2)):
        assert run.get_result(mode)["is_already_committed"] == (mode == "append")
        assert len(client.get_history(f"file://{tmp_path}/{mode}")) == version_count
        assert cluster.read_rows(tmp_path / mode) == [["2025-01-09"]]


def test_operator_without_dag_inside_task(airflow, cluster, tmp_path):
    run = DagRun(airflow, "nested", "2025-01-12", tmp_path)

    assert {state for state, _ in run.await_tasks().values()} == {"success"}
    assert sorted(cluster.read_rows(tmp_path / "items")) == [[0], [1], [2]]


def test_operators_on_thread_pool(airflow, cluster, tmp_path):
    run = DagRun(airflow, "threaded", "2025-01-17", tmp_path)

    assert run.await_tasks() == {"load_concurrently": ("success", 1)}
    for index in range(8):
        assert cluster.read_rows(tmp_path / f"table{index}") == [[index]]


def test_clear_after_edits_and_recreated_run(airflow, cluster, client, tmp_path):
    run = DagRun(airflow, "edited", "2025-01-11", tmp_path)
    assert {state for state, _ in run.await_tasks().values()} == {"success"}
    settings = {
        "name": "renamed",
        "items": ["a", "b"],
        "sql": INITIAL_SETTINGS["sql"],
    }
    (airflow.home_directory / "dags/edited.json").write_text(json.dumps(settings))
    run_program("airflow", "dags", "reserialize", variables=airflow.variables)

    run.clear_tasks(run_on_latest_version=True)

    assert run.await_tasks()["renamed"] == ("success", 1)
    assert airflow.call_api("GET", run.path)["state"] == "success"
    assert cluster.read_rows(tmp_path / "single") == [[1]]
    assert cluster.read_rows(tmp_path / "mapped") == [
        ["a", "2025-01-11"],
        ["b", "2025-01-11"],
    ]
    assert cluster.read_rows(tmp_path / "indexed") == [[1], [2]]
    assert len(client.get_history(f"file://{tmp_path}/overwritten")) == 2

    airflow.call_api("DELETE", run.path)
    DagRun(airflow, "edited", "2025-01-11", tmp_path).await_tasks()
    assert len(client.get_history(f"file://{tmp_path}/overwritten")) == 3
    assert len(client.get_history(f"file://{tmp_path}/mapped")) == 2


def test_retried_task_appends_each_item_once(airflow, cluster, tmp_path):
    run = DagRun(airflow, "nested_appends", "2025-01-13", tmp_path)

    assert run.await_tasks() == {"load": ("success", 2)}
    assert cluster.read_rows(tmp_path / "append") == [[0], [1], [2]]


def test_append_without_job_id_fails_without_retry(airflow, client, tmp_path):
    run = DagRun(airflow, "missing_job_id", "2025-01-16", tmp_path)

    assert run.await_tasks() == {"load": ("failed", 1)}
    assert "job_id is missing" in run.read_log("load", 1)
    assert client.get_history(f"file://{tmp_path}/append") == []


def test_nested_overwrite_publishes_in_each_try(airflow, client, tmp_path):
    run = DagRun(airflow, "nested_overwrite", "2025-01-14", tmp_path)

    assert run.await_tasks() == {"load": ("success", 2)}
    assert len(client.get_history(f"file://{tmp_path}/overwrite")) == 2


def test_refuses_task_that_earlier_release_published(
    airflow, cluster, client, tmp_path
):
    query = Query(table=f"file://{tmp_path}/items", sql="SELECT 0 AS id", mode="append")
    client.run_job(query, "nested-load-2025-01-15.bb99def6af172d0e.0")
    run = DagRun(airflow, "nested", "2025-01-15", tmp_path)

    assert run.await_tasks() == {"load": ("failed", 1), "mapped": ("success", 1)}
    assert sorted(cluster.read_rows(tmp_path / "items")) == [[0], [1], [2]]
