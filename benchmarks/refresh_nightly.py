"""Compares incremental refreshes of the nightly suite with full runs, on a local cluster.

Start a cluster with one store node, source its cluster.env, and pass its directory and the
names of the queries. It prints one JSON line for each job, and needs the package psutil.
The variable REFRESH_PROPERTIES can hold the tables' properties, as a JSON object.
"""

import argparse
import json
import os
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from string import Template
from time import perf_counter
from typing import Any
from urllib.request import Request, urlopen

import psutil

import stagewrite

WORKLOAD_DIRECTORY = Path("benchmarks/src/main/resources/workload/nightly")
ROOT = "s3://warehouse/refresh"
DAY_COUNT = 365
CUSTOMER_COUNT = 5000
DAILY_INPUTS = ("events", "shipments")
DIMENSIONS = ("customers", "rates")


@dataclass(frozen=True)
class Night:
    """The version of each input, and the last day that they have."""

    name: str
    day_index: int
    versions: dict[str, str]


def run_query(table: str, **options: Any) -> stagewrite.JobProgress:
    query = stagewrite.Query(table=f"{ROOT}/{table}", **options)
    return stagewrite.Client().run_job(query, job_id=uuid.uuid4().hex)


def run_command(name: str, table: str, *options: str) -> Any:
    command = [os.environ.get("STAGEWRITE_LAUNCHER", "bin/stagewrite"), name, *options]
    command += ["--table", f"{ROOT}/{table}", "--output", "json"]
    return json.loads(subprocess.check_output(command))


def get_version(table: str) -> str:
    return str(stagewrite.Client().get_history(f"{ROOT}/{table}")[0].version)


def append_rows(name: str, day_index: int, shipments_per_day: int) -> None:
    template = Template((WORKLOAD_DIRECTORY / "generator" / f"{name}.sql").read_text())
    sql = template.substitute(
        shipments_per_day=shipments_per_day,
        customer_count=CUSTOMER_COUNT,
        day_index=day_index,
    )
    run_query(name, sql=sql.replace("range(6) weeks", "range(54) weeks"), mode="append")


def rewrite_rows(name: str, replacement: str, condition: str, **options: Any) -> None:
    sql = f"SELECT * REPLACE ({replacement}) FROM {name} WHERE {condition}"
    run_query(name, sql=sql, inputs={name: f"{ROOT}/{name}"}, **options)


def generate_nights(shipments_per_day: int) -> list[Night]:
    """Write one file for each day, and return the nights as versions of the inputs."""
    nights = []

    def add_night(name: str, day_index: int = DAY_COUNT + 2) -> None:
        versions = {table: get_version(table) for table in DAILY_INPUTS + DIMENSIONS}
        nights.append(Night(name, day_index, versions))

    tasks = [(name, 0) for name in DIMENSIONS]
    tasks += [(name, day) for day in range(DAY_COUNT) for name in DAILY_INPUTS]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda task: append_rows(*task, shipments_per_day), tasks))
    add_night("first", DAY_COUNT - 1)
    for day_index in range(DAY_COUNT, DAY_COUNT + 3):
        for name in DAILY_INPUTS:
            append_rows(name, day_index, shipments_per_day)
        add_night("new day", day_index)

    old_day = "ingest_date = '2027-06-01'"
    charge = "(charge_amount + (event_id % 100 = 5)::INTEGER)::DECIMAL(12, 2)"
    rewrite_rows("events", f"{charge} AS charge_amount", old_day, where=old_day)
    run_query("events", mode="delete", where="ingest_date = '2027-01-01'")
    add_night("correction")
    rewrite_rows("events", "3 AS revision", "event_id % 9973 = 5", mode="append")
    add_night("scattered")
    currency = "if(customer_id % 100 = 7, 'CHF', currency) AS currency"
    rewrite_rows("customers", currency, "true")
    add_night("dimension")
    return nights


def read_counters(directory: Path) -> dict[str, float]:
    """Return the clock, the processor time of all nodes and the bytes that the store sent."""
    nodes = [
        process
        for process in psutil.process_iter(["cmdline", "name"])
        if process.info["name"] == "java"
        and any(str(directory) in item for item in process.info["cmdline"] or [])
    ]
    processes = {*nodes, *(child for node in nodes for child in node.children(True))}
    request = Request(
        os.environ["AWS_ENDPOINT_URL"] + "/_admin/metrics",
        headers={"Authorization": "Bearer " + os.environ["STAGEWRITE_READ_TOKEN"]},
    )
    with urlopen(request) as reply:
        lines = reply.read().decode().splitlines()
    return {
        "seconds": perf_counter(),
        "cpu": sum(sum(process.cpu_times()[:4]) for process in processes),
        "read": sum(
            float(line.split()[-1])
            for line in lines
            if "sent_bytes" in line and not line.startswith("#")
        ),
    }


def measure_job(
    directory: Path, name: str, night: Night, table: str, is_incremental: bool
) -> None:
    sql = (WORKLOAD_DIRECTORY / f"{name}.sql").read_text()
    moving_limit = "'2027-01-01' + to_days($day::INTEGER - 2)"
    sql = sql.replace("'2027-01-10 00:00:00+00'", moving_limit)
    versions = {key: value for key, value in night.versions.items() if key in sql}
    before = read_counters(directory)
    progress = run_query(
        table,
        sql=sql,
        inputs={
            key: f"{ROOT}/{'deduplicate_events' if '_' in key else key}"
            for key in versions
        },
        input_versions=versions,
        parameters={"day": str(night.day_index)} if "$day" in sql else None,
        incremental="AUTOMATIC" if is_incremental else None,
        properties=json.loads(os.environ.get("REFRESH_PROPERTIES", "{}")),
    )
    after = read_counters(directory)
    refresh = progress.result and progress.result.refresh
    line = {"query": name, "night": night.name, "written": progress.size_bytes}
    line |= {key: round(after[key] - before[key], 2) for key in after}
    print(json.dumps(line | (refresh.model_dump() if refresh else {})), flush=True)


def measure_query(directory: Path, name: str, nights: list[Night]) -> None:
    """Run the last night in full, and then refresh each night. Both must end alike."""
    measure_job(directory, name, nights[-1], f"{name}_full", is_incremental=False)
    expected_checksum = run_command("verify", f"{name}_full")["rowChecksum"]
    run_command("drop", f"{name}_full", "--yes")
    chain: list[Night] = []
    for night in nights:
        measure_job(directory, name, night, name, is_incremental=True)
        version = get_version(name)
        previous = chain[-1].versions["current_events"] if chain else version
        versions = {"current_events": version, "previous_events": previous}
        chain.append(Night(night.name, night.day_index, versions))
    if run_command("verify", name)["rowChecksum"] != expected_checksum:
        raise AssertionError(f"query={name} differs from its full run")
    if name == "deduplicate_events":
        measure_query(directory, "changes_since_yesterday", chain)
    run_command("drop", name, "--yes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("queries", nargs="*")
    parser.add_argument("--shipments-per-day", type=int, default=75_000)
    parser.add_argument("--night-count", type=int, default=7)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    nights_file = directory / "nights.json"
    if not nights_file.exists():
        generated = generate_nights(arguments.shipments_per_day)
        nights_file.write_text(json.dumps([vars(night) for night in generated]))
    nights = [Night(**fields) for fields in json.loads(nights_file.read_text())]
    for name in arguments.queries:
        measure_query(directory, name, nights[: arguments.night_count])


if __name__ == "__main__":
    main()
