"""Tables that a local cluster shares with a real Trino. bin/test-trino runs it.

Trino's catalog `stagewrite` is a coordinator, and `lake` is Iceberg's own REST server.
"""

import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from trino.exceptions import TrinoQueryError

from local_cluster import BASE_VARIABLES, PROJECT_DIRECTORY, LocalCluster, wait_until
from trino_server import start_trino

LAST_TESTED_RELEASE_WITHOUT_VECTORS = 476

# For each type, one value in DuckDB's and in Trino's syntax.
LITERALS_BY_COLUMN = {
    "a_boolean": ("true", "true"),
    "an_integer": ("-7", "-7"),
    "a_bigint": ("9007199254740993", "9007199254740993"),
    "a_float": ("1.5::FLOAT", "REAL '1.5'"),
    "a_double": ("-0.1::DOUBLE", "DOUBLE '-0.1'"),
    "a_decimal_9": ("-1.25::DECIMAL(9, 2)", "-1.25"),
    "a_decimal_18": ("-1.25::DECIMAL(18, 2)", "-1.25"),
    "a_decimal_38": ("-1.25::DECIMAL(38, 10)", "-1.25"),
    "a_string": ("'Tromsø harbour, terminal 2'", "'Tromsø harbour, terminal 2'"),
    "a_binary": (r"'\x00\xFF'::BLOB", "X'00FF'"),
    "a_date": ("DATE '1969-12-31'",) * 2,
    "a_time": ("TIME '23:59:59.999999'",) * 2,
    "a_timestamp": ("TIMESTAMP '1969-12-31 23:59:59.999999'",) * 2,
    "a_timestamptz": (
        "TIMESTAMPTZ '2027-01-07 06:00:00.000001+01'",
        "TIMESTAMP '2027-01-07 05:00:00.000001 UTC'",
    ),
    "a_uuid": ("UUID 'f79c3e09-677c-4bbd-a479-3f349cb785e7'",) * 2,
    "a_list": ("[1, 2]", "ARRAY[1, 2]"),
    "a_map": ("MAP {'a': 1}", "MAP(ARRAY['a'], ARRAY[1])"),
    "a_struct": ("{'id': 1}", "CAST(ROW(1) AS ROW(id INTEGER))"),
}


@pytest.fixture(scope="module")
def catalog_uri(tmp_path_factory):
    """Start the catalog `lake`, and configure it for every later process."""
    directory = tmp_path_factory.mktemp("catalog")
    build_directory = PROJECT_DIRECTORY / "core/target"
    libraries = (build_directory / "test-class-path.txt").read_text()
    command = [
        "java",
        "-cp",
        f"{build_directory}/classes:{build_directory}/test-classes:{libraries}",
        "dev.stagewrite.core.testing.TestCatalog",
        directory,
        "s3://warehouse/lake",
    ]
    with (
        subprocess.Popen(
            command, env=BASE_VARIABLES, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as process,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setitem(
            BASE_VARIABLES, "STAGEWRITE_CATALOGS", f"{directory}/catalogs.properties"
        )
        yield process.stdout.readline().decode().strip()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, catalog_uri):
    started_cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    yield started_cluster
    started_cluster.control_nodes("stop")


def read_documented_properties():
    text = (PROJECT_DIRECTORY / "docs/readers.md").read_text()
    block = re.search(r"## Trino.*?```properties\n(.*?)```", text, re.DOTALL)[1]
    return dict(line.split("=", 1) for line in block.splitlines())


@pytest.fixture(scope="module")
def trino(tmp_path_factory, cluster, catalog_uri):
    variables = cluster.variables
    properties = read_documented_properties() | {
        "s3.endpoint": variables["AWS_ENDPOINT_URL"]
    }
    uris_by_catalog = {
        "stagewrite": variables["STAGEWRITE_COORDINATORS"].split(",")[0],
        "lake": catalog_uri,
    }
    with start_trino(
        tmp_path_factory.mktemp("trino"),
        {
            name: properties | {"iceberg.rest-catalog.uri": uri}
            for name, uri in uris_by_catalog.items()
        },
        variables,
    ) as client:
        wait_until(lambda: try_partitioned_write(client))
        yield client


def try_partitioned_write(trino):
    """Return False while a new Trino has not discovered its own node's catalogs."""
    try:
        trino.run_sql("""
            CREATE TABLE lake.billing.probe WITH (
              location = 's3://warehouse/lake/probe', partitioning = ARRAY['bucket(id, 2)']
            ) AS SELECT * FROM TABLE(sequence(start => 1, stop => 9)) AS numbers(id)""")
    except TrinoQueryError as error:
        if error.message in ("nodes is empty", "Invalid bucketCount: 0"):
            return False
        raise
    return True


def kill_coordinator_of_job(cluster, nodes, job_id):
    (pid,) = (
        node["pid"]
        for node in nodes
        if node["name"].startswith("coordinator")
        and job_id in (cluster.directory / f"{node['name']}.log").read_text()
    )
    os.kill(pid, signal.SIGKILL)


def test_reads_and_filters_every_type(cluster, trino):
    columns = ", ".join(
        f"CASE WHEN range = 0 THEN {literals[0]} END AS {name}"
        for name, literals in LITERALS_BY_COLUMN.items()
    )
    cluster.run_command(
        "run",
        "--table=s3://warehouse/types",
        f"--sql=SELECT range AS id, {columns} FROM range(2)",
    )

    table = "stagewrite.default.types"
    for name, (_, literal) in LITERALS_BY_COLUMN.items():
        expected_rows = [*trino.run_sql(f"SELECT {literal}"), [None]]
        assert trino.run_sql(f"SELECT {name} FROM {table} ORDER BY id") == expected_rows
        assert trino.run_sql(f"SELECT id FROM {table} WHERE {name} = {literal}") == [
            [0]
        ]


def test_lists_tables_and_reads_each_version(cluster, trino):
    options = ("run", "--table=s3://warehouse/ports/calls", "--mode=append")
    select = "--sql=SELECT range AS id, 'port ' || range % 3 AS port FROM range"
    cluster.run_command(
        *options, "--job-id=a", "--partition-by=port,bucket(4, id)", f"{select}(600)"
    )
    cluster.run_command("tag", options[1], "--name=first")
    cluster.run_command(*options, "--job-id=b", f"{select}(600, 900)")

    expected_rows = [[index, f"port {index % 3}"] for index in range(900)]
    query = "SELECT * FROM stagewrite.ports.calls {} ORDER BY id".format
    assert trino.run_sql(query("")) == expected_rows
    assert trino.run_sql(query("FOR VERSION AS OF 'first'")) == expected_rows[:600]
    assert trino.run_sql(query("WHERE port = 'port 1'")) == expected_rows[1::3]
    assert trino.run_sql(query("WHERE id = 700")) == [expected_rows[700]]
    assert ["ports"] in trino.run_sql("SHOW SCHEMAS FROM stagewrite")
    assert trino.run_sql("SHOW TABLES FROM stagewrite.ports") == [["calls"]]
    with pytest.raises(TrinoQueryError, match="TABLE_NOT_FOUND"):
        trino.run_sql("TABLE stagewrite.ports.missing")


def test_reads_files_of_earlier_schemas(client, trino):
    client.run_sql("""
        CREATE TABLE altered AS SELECT 1 AS old_id, 'dropped' AS port, {'x': 1} AS point;
        ALTER TABLE altered RENAME old_id TO id;
        ALTER TABLE altered ALTER id TYPE BIGINT;
        ALTER TABLE altered DROP port;
        ALTER TABLE altered ADD port VARCHAR;
        ALTER TABLE altered ADD point.y INTEGER;
        INSERT INTO altered VALUES (2, {'x': 2, 'y': 3}, 'Oslo')""")

    assert trino.run_sql(
        "SELECT id, port, point.x, point.y FROM stagewrite.default.altered ORDER BY id"
    ) == [[1, None, 1, None], [2, "Oslo", 2, 3]]


def test_applies_deletion_vectors_or_fails(client, trino):
    client.run_sql("""
        CREATE TABLE vectors WITH (
          'format-version' = 3, 'write.delete.mode' = 'merge-on-read'
        ) AS SELECT range AS id FROM range(6);
        DELETE FROM vectors WHERE id % 2 = 0""")

    query = "TABLE stagewrite.default.vectors ORDER BY id"
    [[release]] = trino.run_sql("SELECT version()")
    if int(release.partition("-")[0]) <= LAST_TESTED_RELEASE_WITHOUT_VECTORS:
        with pytest.raises(TrinoQueryError, match="Failed to load table|PUFFIN"):
            trino.run_sql(query)
    else:
        assert trino.run_sql(query) == [[1], [3], [5]]


def test_keeps_versions_valid_after_refused_write_and_orphan_removal(cluster, trino):
    table_option = "--table=s3://warehouse/cleaned"
    table = "stagewrite.default.cleaned"

    def append_row(value):
        return cluster.run_command(
            "run",
            table_option,
            "--mode=append",
            f"--job-id=job-{value}",
            f"--sql=SELECT {value} AS id",
        )

    append_row(1)
    append_row(2)
    with pytest.raises(TrinoQueryError):
        trino.run_sql(f"INSERT INTO {table} VALUES 9")
    staged_options = (table_option, "--job-id=staged")
    cluster.run_command("run", *staged_options, "--sql=SELECT 0 AS id", "--no-commit")

    trino.run_sql("SET SESSION stagewrite.remove_orphan_files_min_retention = '0s'")
    trino.run_sql(
        f"ALTER TABLE {table} EXECUTE remove_orphan_files(retention_threshold => '0s')"
    )

    # The open job's data file was an orphan, which shows that the cleaner ran.
    with pytest.raises(AssertionError, match="--restart"):
        cluster.run_command("job", "commit", *staged_options)
    for version in (1, 2):
        report = cluster.run_command("verify", table_option, f"--version={version}")
        assert (report["isValid"], report["rowCount"]) == (True, version)
    assert append_row(1)["isAlreadyCommitted"]
    append_row(3)
    cluster.run_command("gc", table_option)
    assert trino.run_sql(f"TABLE {table} ORDER BY id") == [[1], [2], [3]]


def test_publishes_merge_on_read_input_through_coordinator_failure(
    cluster, client, trino
):
    trino.run_sql("""
        CREATE TABLE lake.billing.events WITH (
          location = 's3://warehouse/lake/events', partitioning = ARRAY['bucket(id, 6)']
        ) AS
        SELECT id, CAST(id * 0.01 AS DECIMAL(12, 2)) AS amount,
          to_hex(sha256(to_big_endian_64(id))) AS reference,
          CAST(from_unixtime(id * 1000 - 5000) AS TIMESTAMP(6) WITH TIME ZONE) AS sent_at
        FROM TABLE(sequence(start => 1, stop => 30000)) AS numbers(id)""")
    trino.run_sql("DELETE FROM lake.billing.events WHERE id % 10 = 0")
    trino.run_sql("UPDATE lake.billing.events SET amount = NULL WHERE id % 7 = 0")
    [[stored_row_count, file_size_bytes]] = trino.run_sql("""
        SELECT sum(record_count), max(file_size_in_bytes)
        FROM lake.billing."events$files" WHERE content = 0""")
    assert stored_row_count > 30000, "the data files keep deleted and updated rows"
    assert file_size_bytes > 64 * 1024, "the store computes larger ETags differently"

    table = "iceberg://lake/billing/invoices"
    nodes = cluster.control_nodes("status")
    with ThreadPoolExecutor() as executor:
        job = executor.submit(
            cluster.run_command,
            "run",
            f"--table={table}",
            "--job-id=nightly",
            "--mode=append",
            "--input=events=iceberg://lake/billing/events",
            "--sql=FROM events",
            "--batch-size=0",
            "--inject-replays=1",
            "--inject-delays=1",
            "--injected-delay=3s",
        )

        def has_replayed():
            assert not job.done(), job.result()
            progress = client.get_progress(table, "nightly")
            return progress.phase == "RUNNING" and progress.replay_count > 0

        wait_until(has_replayed)
        kill_coordinator_of_job(cluster, nodes, "nightly")
    cluster.start_nodes()

    assert job.result()["rowCount"] == 27000
    query = "SELECT * FROM lake.billing.{} ORDER BY id".format
    assert trino.run_sql(query("invoices")) == trino.run_sql(query("events"))

    trino.run_sql("DELETE FROM lake.billing.invoices WHERE id % 10 = 1")
    cluster.run_command("delete", f"--table={table}", "--where=id = 2")
    for command in ("compact", "gc", "verify"):
        cluster.run_command(command, f"--table={table}")
    assert trino.run_sql(query("invoices")) == trino.run_sql(
        query("events WHERE id % 10 <> 1 AND id <> 2")
    )
