"""Retries and clears of a scheduler's task, against a real cluster."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest

import stagewrite
from stagewrite import Query
from stagewrite.scheduling import TaskAttempt, publish_task

ATTEMPT = TaskAttempt("nightly", "load", "scheduled__2027-01-07T02:00:00+00:00")
# Release 0.3.0 derived these from ATTEMPT, without a map index and with map_index=900.
LEGACY_ID = "nightly-load-scheduled-2027-01-07T02-00-00-00-00.eda4980a5be8c18a.0"
MAPPED_LEGACY_ID = (
    "nightly-load-scheduled-2027-01-07T02-00-00-00-00-900.7d343503ee75e719.0"
)
# The same with map_index=900 and a dag_id of 100 letters.
TRUNCATED_LEGACY_ID = "a" * 96 + ".d69f89565475144c.0"
for_each_mode = pytest.mark.parametrize("mode", ["append", "overwrite"])


def publish_query(client, query, attempt=ATTEMPT):
    job_id = "day-7" if query.mode == "append" else None
    return publish_task(client, query, attempt, job_id)


def create_query(table, mode, row_count):
    return Query(table=table, mode=mode, sql=f"FROM range({row_count})")


def create_csv_query(table, mode, file, charge):
    file.write_text(f"charge\n{charge}\n")
    return Query(
        table=table,
        mode=mode,
        sql="SELECT charge FROM r",
        inputs={"r": f"file://{file}"},
    )


def list_row_counts(client, table):
    return [version.row_count for version in reversed(client.get_history(table))]


@pytest.mark.parametrize("job_id", [None, ""])
def test_append_needs_job_id(client, table, job_id):
    with pytest.raises(stagewrite.InvalidInputError, match="job_id is"):
        publish_task(client, create_query(table, "append", 1), ATTEMPT, job_id)
    assert client.list_job_ids(table) == []


def test_query_of_own_table_needs_job_id(cluster, client, tmp_path):
    table = f"file://{tmp_path}/balances"
    client.run_job(Query(table=table, sql="SELECT 100 AS balance"), "base")
    query = Query(
        table=table,
        sql="SELECT balance + 10 AS balance FROM own",
        inputs={"own": f"file://{tmp_path}//balances"},
    )
    with pytest.raises(stagewrite.InvalidInputError, match="reads its own table"):
        publish_task(client, query, ATTEMPT)
    for attempt in (ATTEMPT, ATTEMPT, replace(ATTEMPT, task_id="renamed")):
        publish_task(client, query, attempt, "fee")
    assert cluster.read_rows(table) == [[110]]


@pytest.mark.parametrize("source", ["balances", "balance_view"])
@pytest.mark.parametrize("options", [{}, {"mode": "upsert", "keys": ["id"]}])
def test_query_that_names_own_table_needs_job_id(client, source, options):
    schema = f"billing_{uuid.uuid4().hex}"
    client.run_sql(
        f"CREATE TABLE {schema}.balances AS SELECT 1 AS id, 100 AS balance;"
        f"CREATE VIEW {schema}.balance_view AS FROM {schema}.balances"
    )
    query = Query(
        table=f"s3://warehouse/{schema}/balances",
        sql=f"SELECT id, balance + 10 AS balance FROM {schema}.{source}",
        **options,
    )

    with pytest.raises(stagewrite.InvalidInputError, match="reads its own table"):
        publish_task(client, query, ATTEMPT)


def test_delete_and_compaction_need_no_job_id(cluster, client, table):
    client.run_job(create_query(table, "overwrite", 2), "base")

    publish_task(client, Query(table=table, mode="delete", where="range = 0"), ATTEMPT)
    publish_task(client, Query(table=table, mode="compact"), ATTEMPT)
    for options in ({"where": "range = 2"}, {"mode": "upsert", "keys": ["range"]}):
        query = Query(table=table, sql="FROM range(2, 3)", **options)
        publish_task(client, query, ATTEMPT)

    assert cluster.read_rows(table) == [[1], [2]]


def test_cleared_task_reads_the_corrected_view(cluster, client, table):
    view = f"views.charges_{uuid.uuid4().hex}"
    query = Query(table=table, sql=f"FROM {view}")
    client.run_sql(f"CREATE VIEW {view} AS SELECT 10 AS amount")
    with cluster.pause_worker():
        client.submit_job(query, "day-7", should_commit=False)
        client.run_sql(f"CREATE OR REPLACE VIEW {view} AS SELECT 200 AS amount")
        with pytest.raises(stagewrite.InvalidInputError, match="still running"):
            client.submit_job(query, "day-7", should_commit=False)

    publish_task(client, query, ATTEMPT, "day-7")

    assert cluster.read_rows(table) == [[200]]


def test_appends_once_under_any_task_key(client, table):
    query = create_query(table, "append", 1)
    assert publish_query(client, query).key.job_id == "day-7"
    for change in (
        {},
        {"dag_id": "a"},
        {"task_id": "a"},
        {"run_id": "a"},
        {"map_index": 1},
    ):
        assert publish_query(
            client, query, replace(ATTEMPT, **change)
        ).is_already_committed
    assert list_row_counts(client, table) == [1]


def test_appends_each_job_id_once(client, table):
    query = create_query(table, "append", 1)
    client.run_job(query, "a", should_commit=False)
    client.abort_job(table, "a")
    job_ids = ["a", "a.attempt-2", "a/b", "a:b", "夜", "日", "a" * 250, "a" * 251]
    for job_id in job_ids * 2:
        publish_task(client, query, ATTEMPT, job_id)
    assert list_row_counts(client, table)[-1] == len(job_ids)
    # Another derivation would publish each cleared append again.
    assert "a-b.1693b0cfc4dae187" in client.list_job_ids(table)


def test_every_try_overwrites(client, table):
    query = create_query(table, "overwrite", 1)
    publish_query(client, query)
    client.run_job(create_query(table, "overwrite", 2), "other")
    assert not publish_query(client, query).is_already_committed
    assert list_row_counts(client, table) == [1, 2, 1]


def test_replaces_open_job_that_conflicts(client, table):
    query = create_query(table, "overwrite", 1)
    stage_in_killed_try(client, query)
    client.run_job(create_query(table, "overwrite", 2), "other")
    publish_query(client, query)
    assert list_row_counts(client, table) == [2, 1]


@for_each_mode
def test_earlier_try_commits_after_comparison(client, table, monkeypatch, mode):
    query = create_query(table, mode, 1)
    earlier_id = stage_in_killed_try(client, query)
    compare_job = client.compare_job

    def commit_after_comparison(*arguments):
        comparison = compare_job(*arguments)
        client.run_job(query, earlier_id)
        return comparison

    monkeypatch.setattr(client, "compare_job", commit_after_comparison)
    assert publish_query(client, query).is_already_committed == (mode == "append")
    assert list_row_counts(client, table) == ([1] if mode == "append" else [1, 1])


def stage_in_killed_try(client, query):
    attempt = replace(ATTEMPT, kill_event=threading.Event())
    attempt.kill_event.set()
    with pytest.raises(InterruptedError):
        publish_query(client, query, attempt)
    assert list_row_counts(client, query.table) == []
    (job_id,) = client.list_job_ids(query.table)
    return job_id


@pytest.mark.parametrize(
    ("legacy_id", "change", "row_count"),
    [
        (LEGACY_ID, {}, 2),
        (LEGACY_ID.removesuffix("0") + "3.1", {}, 2),
        (LEGACY_ID, {"task_id": "renamed"}, 1),
        (MAPPED_LEGACY_ID, {"map_index": 0}, 2),
        (TRUNCATED_LEGACY_ID, {"dag_id": "a" * 100, "map_index": 0}, 2),
    ],
)
def test_refuses_run_that_earlier_release_published(
    client, table, legacy_id, change, row_count
):
    client.run_job(create_query(table, "append", 1), legacy_id)
    query = create_query(table, "append", row_count)
    attempt = replace(ATTEMPT, **change)
    with pytest.raises(stagewrite.InvalidInputError, match=legacy_id):
        publish_query(client, query, attempt)
    publish_query(client, query, replace(attempt, run_id="next"))
    assert list_row_counts(client, table) == [1, 1 + row_count]


@for_each_mode
def test_clear_aborts_unfinished_job(cluster, client, table, mode):
    failing_query = Query(
        table=table, mode=mode, sql="FROM range(1)", checks=["FROM t"]
    )
    with pytest.raises(stagewrite.VerificationMismatchError):
        publish_query(client, failing_query)

    publish_query(client, create_query(table, mode, 2))

    jobs = cluster.run_command("job", "list", "--table", table)["jobs"]
    assert sorted(job["status"] for job in jobs) == ["ABORTED", "COMMITTED"]
    assert list_row_counts(client, table) == [2]


def test_appends_again_after_rollback(cluster, client, table):
    client.run_job(create_query(table, "append", 10), "base")
    publish_query(client, create_query(table, "append", 1))
    cluster.run_command("rollback", "--table", table, "--version=1")

    for _ in range(2):
        publish_query(client, create_query(table, "append", 2))

    assert list_row_counts(client, table) == [10, 11, 12]


def test_appends_again_after_drop(cluster, client, table):
    query = create_query(table, "append", 1)
    job_id = publish_query(client, query).key.job_id
    client.get_profile(table, job_id)
    cluster.run_command("drop", "--table", table, "--yes")

    assert not publish_query(client, query).is_already_committed
    assert list_row_counts(client, table) == [1]


def test_concurrent_tries_append_once(client, table):
    query = create_query(table, "append", 1)
    with ThreadPoolExecutor(6) as executor:
        futures = [
            executor.submit(publish_query, client, query, attempt)
            for attempt in [ATTEMPT] * 6
        ]
    for future in futures:
        assert isinstance(future.exception(), stagewrite.JobAbortedError | None)
    assert list_row_counts(client, table) == [1]


def test_refuses_other_options_after_committed_append(client, table):
    publish_query(client, create_query(table, "append", 1))
    with pytest.raises(stagewrite.InvalidInputError, match="other options"):
        publish_query(client, create_query(table, "append", 2))
    assert list_row_counts(client, table) == [1]


@for_each_mode
@pytest.mark.parametrize("is_changed", [False, True])
def test_continues_job_only_on_same_inputs(cluster, client, table, mode, is_changed):
    def publish_rates(charge):
        query = Query(table=f"{table}_rates", sql=f"SELECT {charge} AS charge")
        client.run_job(query, f"rates-{charge}")

    publish_rates(10)
    query = Query(table=table, mode=mode, sql="FROM r", inputs={"r": f"{table}_rates"})
    job_id = stage_in_killed_try(client, query)
    if is_changed:
        publish_rates(200)

    assert (publish_query(client, query).key.job_id != job_id) == is_changed
    assert publish_query(client, query).is_already_committed == (mode == "append")
    assert cluster.read_rows(table) == [[200 if is_changed else 10]]


@pytest.mark.parametrize("is_tag_moved", [False, True])
def test_continues_job_only_if_tag_has_same_snapshot(
    cluster, client, table, is_tag_moved
):
    input_table = f"{table}_rates"
    tag_arguments = ("tag", "--table", input_table, "--name", "approved")
    client.run_job(Query(table=input_table, sql="SELECT 10 AS charge"), "first")
    cluster.run_command(*tag_arguments)
    query = Query(
        table=table,
        sql="FROM r",
        inputs={"r": input_table},
        input_versions={"r": "approved"},
    )
    job_id = stage_in_killed_try(client, query)
    client.run_job(Query(table=input_table, sql="SELECT 200 AS charge"), "second")
    if is_tag_moved:
        cluster.run_command(*tag_arguments, "--delete")
        cluster.run_command(*tag_arguments)

    progress = publish_query(client, query)

    assert (progress.key.job_id != job_id) == is_tag_moved
    assert cluster.read_rows(table) == [[200 if is_tag_moved else 10]]


def test_republishes_overwrite_whose_input_changed(cluster, client, table, tmp_path):
    for charge in (10, 200):
        query = create_csv_query(table, "overwrite", tmp_path / "rates.csv", charge)
        publish_query(client, query)
    assert cluster.read_rows(table) == [[200]]


def test_try_overwrites_table_concurrently(cluster, client, tmp_path):
    table = f"file://{tmp_path}/days"
    client.run_job(Query(table=table, sql="SELECT 0 AS id"), "base")

    def overwrite_day(day):
        location = f"file://{tmp_path}{'/' * day}days"
        query = Query(table=location, sql=f"SELECT {day} AS id", where=f"id = {day}")
        publish_query(client, query)

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(overwrite_day, (1, 2, 3)))
    assert cluster.read_rows(table) == [[0], [1], [2], [3]]


class TaskTimeoutError(BaseException):
    """Like Airflow's timeout, which a signal handler raises."""


@for_each_mode
@pytest.mark.parametrize("error_type", [InterruptedError, TaskTimeoutError])
def test_kill_during_checks_publishes_nothing(
    client, table, monkeypatch, mode, error_type
):
    slow_check = "SELECT 1 FROM t, range(300000000) r(id) WHERE hash(id) = t.range + 1"
    query = Query(table=table, mode=mode, sql="FROM range(1)", checks=[slow_check])
    attempt = replace(ATTEMPT, kill_event=threading.Event())
    send_submission = client._send_submission

    def kill_after_commit_request(submission):
        progress = send_submission(submission)
        if submission["shouldCommit"]:
            if error_type is TaskTimeoutError:
                raise TaskTimeoutError
            attempt.kill_event.set()
        return progress

    with monkeypatch.context() as patch, suppress(error_type):
        patch.setattr(client, "_send_submission", kill_after_commit_request)
        publish_query(client, query, attempt)
    for job_id in client.list_job_ids(table):
        with suppress(stagewrite.JobAbortedError):
            client.follow_job(table, job_id)
    assert list_row_counts(client, table) == []

    publish_query(client, query)
    assert list_row_counts(client, table) == [1]


def test_task_that_dies_after_its_commit_request_publishes_nothing(
    client, table, monkeypatch
):
    query = create_query(table, "append", 1)
    send_submission = client._send_submission

    def stop_after_commit_request(submission):
        if not submission["shouldCommit"]:
            return send_submission(submission)
        send_submission(submission)
        # Like SIGKILL, this error neither aborts the job nor polls it again.
        raise stagewrite.StagewriteError("killed")

    with monkeypatch.context() as patch, pytest.raises(stagewrite.StagewriteError):
        patch.setattr(client, "_send_submission", stop_after_commit_request)
        publish_query(client, query)

    with pytest.raises(stagewrite.StagewriteError, match="client sent no request"):
        client.follow_job(table, "day-7")
    assert list_row_counts(client, table) == []
    publish_query(client, query)
    assert list_row_counts(client, table) == [1]


def test_task_without_job_id_passes_over_a_refused_id(client, table, monkeypatch):
    query = create_query(table, "overwrite", 1)
    first_id = publish_query(client, query).key.job_id
    get_progress = client.get_progress

    def refuse_first_id(location, job_id):
        if job_id == first_id:
            raise stagewrite.InvalidInputError("It belongs to an earlier table")
        return get_progress(location, job_id)

    monkeypatch.setattr(client, "get_progress", refuse_first_id)

    assert publish_query(client, query).key.job_id == f"{first_id}.attempt-2"


@for_each_mode
def test_publishes_input_that_was_replaced_after_staging(
    cluster, client, table, tmp_path, monkeypatch, mode
):
    file = tmp_path / "rates.csv"
    run_job = client.run_job

    def replace_input_after_staging(*arguments, **options):
        progress = run_job(*arguments, **options)
        if progress.phase == "STAGED":
            file.write_text("charge\n200\n")
        return progress

    monkeypatch.setattr(client, "run_job", replace_input_after_staging)
    publish_query(client, create_csv_query(table, mode, file, 10))
    assert cluster.read_rows(table) == [[200]]


def test_refuses_committed_append_whose_file_was_refilled(client, table, tmp_path):
    file = tmp_path / "rates.csv"
    publish_query(client, create_csv_query(table, "append", file, "1\n" * 2500 + "1"))
    query = create_csv_query(table, "append", file, "2\n" * 2500 + "2")
    with pytest.raises(stagewrite.InvalidInputError, match=r"rates\.csv.*job_id must"):
        publish_query(client, query)
    assert list_row_counts(client, table) == [2501]
