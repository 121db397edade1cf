"""The client against a real cluster."""

import os
import re
import signal
from datetime import timedelta

import pytest

import stagewrite
from local_cluster import PROJECT_DIRECTORY, wait_until
from stagewrite import Query
from stagewrite.errors import create_error


def test_publishes_once_and_reports_profile_and_history(cluster, client, table, capsys):
    query = Query(table=table, sql="SELECT range AS id FROM range(1000)")
    first = client.run_job(query, "first", show_progress=True)
    repeated = client.run_job(query, "first")

    assert (first.result.version, first.result.row_count) == (1, 1000)
    assert (first.is_already_committed, repeated.is_already_committed) == (False, True)
    assert repeated.result == first.result
    assert re.search(
        r"first: 100%.* 1/1 .*COMMITTED, 1,000 rows", capsys.readouterr().err
    )
    reader = cluster.create_client("STAGEWRITE_READ_TOKEN")
    (version,) = reader.get_history(table)
    assert (version.job_id, version.row_count, version.is_current) == (
        "first",
        1000,
        True,
    )
    profile = reader.get_profile(table, "first")
    assert (profile.sql, profile.result) == ("", first.result)
    assert client.get_profile(table, "first").sql == query.sql
    assert profile.stages[-1].row_count == 1000
    assert profile.stages[-1].slowest_batches[0].phase == "STAGED"
    with pytest.raises(stagewrite.AuthenticationError):
        reader.abort_job(table, "first")


def test_restart_replaces_an_aborted_statement(client, table):
    name = table.rsplit("/", 1)[1]
    script = (
        f"CREATE TABLE {name} AS SELECT 1 AS id; INSERT INTO {name} VALUES (2); "
        f"SELECT sum(id)::INTEGER AS total FROM {name}"
    )

    def reject_insert(job):
        if job.key.job_id == f"{name}-2":
            raise ValueError("rejected")

    with pytest.raises(ValueError, match="rejected"):
        client.run_sql(script, name, on_staged=reject_insert)
    with pytest.raises(stagewrite.JobAbortedError):
        client.run_sql(script, name)

    state = client.run_sql(script, name, should_restart=True, on_staged=reject_insert)

    assert state.result.rows == [{"total": 3}]


def test_runs_a_script_once_and_returns_rows(cluster, client, tmp_path):
    (tmp_path / "feed.csv").write_text("id,amount\n1,0.10\n2,\n3,7.00\n")
    script = stagewrite.Script(
        sql="""
            CREATE TABLE script.lines (id BIGINT, amount DECIMAL(9, 2));
            INSERT INTO script.lines BY NAME FROM feed WHERE id >= $id::INTEGER;
            FROM script.lines ORDER BY id""",
        inputs={"feed": f"file://{tmp_path}/feed.csv"},
        parameters={"id": "1"},
        row_limit=2,
    )

    first = client.run_sql(script, "script").result

    assert first.rows == [{"id": 1, "amount": "0.10"}, {"id": 2, "amount": None}]
    assert (first.columns[1].type, first.is_truncated) == ("DECIMAL(9,2)", True)
    assert client.run_sql(script, "script").result == first
    assert len(client.get_history("s3://warehouse/script/lines")) == 2
    assert client.run_sql("TRUNCATE script.lines").job.result.removed_row_count == 3
    with pytest.raises(stagewrite.InvalidInputError, match="other text"):
        client.run_sql("DROP TABLE script.lines", "script")
    with pytest.raises(stagewrite.AuthenticationError):
        cluster.create_client("STAGEWRITE_READ_TOKEN").run_sql("SELECT 1")


def test_sends_json_options(client, table, tmp_path):
    (tmp_path / "events.jsonl").write_text('{"id": 1}\n{"id": 2}\n{"id":')
    query = Query(
        table=table,
        sql="FROM events WHERE error IS NULL",
        inputs={"events": f"file://{tmp_path}/*.jsonl"},
        json_options={"events": ["error-column=error"]},
    )
    assert client.run_job(query, "first").result.row_count == 2


def test_sends_options(cluster, client, table, tmp_path):
    rates = tmp_path / "rates.csv"
    rates.write_text("id,rate\n1,10\n2,n/a\n3,30\n")
    text = 'O\'Neil "Zürich" \\ 🚚'
    initial = Query(
        table=table,
        sql="SELECT id, rate, $text AS text FROM rates",
        inputs={"rates": f"file://{rates}"},
        parameters={"text": text},
        csv_options={"rates": ["null=n/a"]},
        partition_by=["id"],
        sort_by="rate",
        checks=["FROM t WHERE id IS NULL"],
        properties={"comment": "rates"},
        time_zone="Asia/Singapore",
        batch_size_bytes=0,
        target_file_size_bytes=10**7,
        broadcast_limit_bytes=10**7,
        priority=1,
        timeout=timedelta(minutes=5),
        maximum_output_size_bytes=10**9,
    )
    deletion = Query(table=table, mode="delete", where="id = 3")
    upsert = Query(
        table=table,
        mode="upsert",
        keys=["id"],
        sql="SELECT 4 AS id, 40 AS rate, 'new' AS text",
    )
    restoration = Query(
        table=table,
        mode="overwrite-partitions",
        sql="SELECT id, rate + 1 AS rate, text FROM earlier WHERE id = 3",
        inputs={"earlier": [table]},
        input_versions={"earlier": "1"},
        split_input="earlier",
    )
    results = [
        client.run_job(query, f"job-{index}").result
        for index, query in enumerate([initial, deletion, upsert, restoration])
    ]

    assert [result.removed_row_count for result in results] == [0, 1, 0, 0]
    assert cluster.read_rows(table) == [
        [1, 10, text],
        [2, None, text],
        [3, 31, text],
        [4, 40, "new"],
    ]


def test_restarts_staged_job_on_current_input(cluster, client, table, tmp_path):
    rows = tmp_path / "rows.csv"
    rows.write_text("id\n1\n")
    query = Query(table=table, sql="SELECT id FROM r", inputs={"r": f"file://{rows}"})
    assert client.run_job(query, "job", should_commit=False).phase == "STAGED"
    assert client.get_history(table) == []
    rows.write_text("id\n22\n")

    client.run_job(query, "job", should_restart=True)

    assert cluster.read_rows(table) == [[22]]


@pytest.mark.parametrize(
    ("options", "expected_type", "expected_text"),
    [
        (
            {"sql": "SELECT missing_column"},
            stagewrite.InvalidInputError,
            "missing_column",
        ),
        (
            {"sql": "FROM r", "inputs": {"r": "data/r"}},
            stagewrite.InvalidInputError,
            "data/r",
        ),
        (
            {"sql": "SELECT ('x' || range)::INTEGER AS id FROM range(3)"},
            stagewrite.DataError,
            "x0",
        ),
        (
            {"sql": "SELECT 4711 AS id", "checks": ["FROM t"]},
            stagewrite.VerificationMismatchError,
            "4711",
        ),
        (
            {"sql": "SELECT 1 AS id", "maximum_output_size_bytes": 1},
            stagewrite.JobAbortedError,
            "max-output-size",
        ),
    ],
)
def test_raises_error_of_job(client, table, options, expected_type, expected_text):
    with pytest.raises(expected_type, match=expected_text):
        client.run_job(Query(table=table, **options), "job")
    assert client.get_history(table) == []


def test_has_exception_for_each_error_code():
    source = PROJECT_DIRECTORY / "core/src/main/java/dev/stagewrite/core/ErrorCode.java"
    codes = re.findall(r"([A-Z_]+)\(\d+, (true|false)\)", source.read_text())
    assert codes
    for code, is_retryable in codes:
        error = create_error(code, "message")
        assert (error.code, error.is_retryable) == (code, is_retryable == "true")


@pytest.mark.parametrize(
    "options", [{"partition_by": "day"}, {"mode": "merge"}, {"sortby": "day"}]
)
def test_refuses_invalid_option(table, options):
    with pytest.raises(ValueError, match=next(iter(options))):
        Query(table=table, sql="SELECT 1", **options)


def test_refuses_to_follow_unknown_job(client, table):
    with pytest.raises(stagewrite.InvalidInputError, match="not running"):
        client.follow_job(table, "unknown")


def test_interrupted_job_continues_until_aborted(cluster, client, table, caplog):
    def raise_interrupt(_progress):
        raise KeyboardInterrupt

    query = Query(table=table, sql="SELECT 1 AS id")
    with cluster.pause_worker():
        with pytest.raises(KeyboardInterrupt):
            client.run_job(query, "job", on_progress=raise_interrupt)
        assert f"abort_job('{table}', 'job')" in caplog.text
        assert not client.get_progress(table, "job").has_ended
        assert client.abort_job(table, "job").failure.code == "JOB_ABORTED"
    with pytest.raises(stagewrite.JobAbortedError):
        client.follow_job(table, "job")
    assert client.get_history(table) == []


def find_active_pid(cluster):
    nodes = cluster.control_nodes("status")
    (pid,) = (node["pid"] for node in nodes if node["health"].get("role") == "active")
    return pid


def test_follows_job_across_failover(cluster, client, table):
    active_pid = find_active_pid(cluster)
    try:
        with cluster.pause_worker():
            client.submit_job(
                Query(table=table, sql="SELECT 1 AS id", mode="append"), "job"
            )
            wait_until(lambda: client.get_progress(table, "job").phase == "RUNNING")
            os.kill(active_pid, signal.SIGKILL)
        assert client.follow_job(table, "job").result.version == 1
    finally:
        cluster.start_nodes()
    assert cluster.read_rows(table) == [[1]]


def test_progress_does_not_resend_superseded_submission(cluster, client, table):
    source = f"{table}_source"
    client.run_job(Query(table=source, sql="SELECT -1 AS id"), "invalid")
    query = Query(
        table=table,
        sql="FROM events",
        inputs={"events": source},
        checks=["FROM t WHERE id < 0"],
    )
    with cluster.pause_worker():
        assert not client.submit_job(query, "job").has_ended
    with pytest.raises(stagewrite.StagewriteError, match="check"):
        cluster.create_client().follow_job(table, "job")
    client.run_job(Query(table=source, sql="SELECT 1 AS id"), "valid")
    client.run_job(query, "job", should_commit=False, should_restart=True)
    active_pid = find_active_pid(cluster)
    os.kill(active_pid, signal.SIGKILL)
    try:
        assert client.get_progress(table, "job").phase in ("STAGED", "NOT_RUNNING")
    finally:
        cluster.start_nodes()
    assert client.get_history(table) == []


def test_does_not_resend_job_of_dropped_table(cluster, client, table):
    other_client = cluster.create_client()
    with cluster.pause_worker():
        query = Query(table=table, sql="SELECT 1 AS id")
        assert client.submit_job(query, "job").phase == "RUNNING"
    other_client.follow_job(table, "job")
    other_client.get_profile(table, "job")
    cluster.run_command("drop", "--table", table, "--yes")
    os.kill(find_active_pid(cluster), signal.SIGKILL)
    try:
        assert client.get_progress(table, "job").phase == "NOT_RUNNING"
        with pytest.raises(stagewrite.OutcomeUnknownError, match="dropped"):
            client.follow_job(table, "job")
    finally:
        cluster.start_nodes()
    assert client.list_job_ids(table) == []


@pytest.mark.parametrize("method_name", ["run_job", "submit_job"])
def test_raises_refusal_of_own_submission(client, table, method_name):
    result = client.run_job(Query(table=table, sql="SELECT 1 AS id"), "job").result
    with pytest.raises(stagewrite.InvalidInputError, match="other options"):
        getattr(client, method_name)(Query(table=table, sql="SELECT 2 AS id"), "job")
    assert client.follow_job(table, "job").result == result
