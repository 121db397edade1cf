"""Retries and clears of a scheduler's task, against a real cluster."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

import pytest

import stagewrite
from stagewrite import Query
from stagewrite.scheduling import (
    TaskAttempt,
    is_idempotent,
    publish_generation,
    publish_once,
    publish_task,
)

TASK_KEY = ("nightly", "load", "scheduled__2027-01-07T02:00:00+00:00")
INITIAL = TaskAttempt(TASK_KEY, 1, is_first_after_clear=False)
CLEARED = TaskAttempt(TASK_KEY, 3, is_first_after_clear=True)
RETRY_OF_CLEARED = TaskAttempt(TASK_KEY, 3, is_first_after_clear=False)
STRATEGIES = [(publish_once, "append"), (publish_generation, "overwrite")]


def create_query(table, mode, row_count):
    return Query(table=table, mode=mode, sql=f"FROM range({row_count})")


def list_row_counts(client, table):
    return [version.row_count for version in reversed(client.get_history(table))]


@pytest.mark.parametrize(
    ("publish_query", "mode", "expected_row_counts"),
    [(publish_once, "append", [1]), (publish_generation, "overwrite", [1, 2])],
)
def test_clear_after_commit(client, table, publish_query, mode, expected_row_counts):
    query = create_query(table, mode, 1)
    corrected_query = create_query(table, mode, expected_row_counts[-1])
    assert not publish_query(client, query, INITIAL).is_already_committed
    assert publish_query(client, query, INITIAL).is_already_committed
    publish_query(client, corrected_query, CLEARED)
    assert publish_query(client, corrected_query, RETRY_OF_CLEARED).is_already_committed
    assert list_row_counts(client, table) == expected_row_counts


@pytest.mark.parametrize(("publish_query", "mode"), STRATEGIES)
def test_clear_aborts_unfinished_job(cluster, client, table, publish_query, mode):
    failing_query = Query(
        table=table, mode=mode, sql="FROM range(1)", checks=["FROM t"]
    )
    with pytest.raises(stagewrite.VerificationMismatchError):
        publish_query(client, failing_query, INITIAL)

    for attempt in (CLEARED, RETRY_OF_CLEARED):
        publish_query(client, create_query(table, mode, 2), attempt)

    jobs = cluster.run_command("job", "list", "--table", table)["jobs"]
    assert sorted(job["status"] for job in jobs) == ["ABORTED", "COMMITTED"]
    assert list_row_counts(client, table) == [2]


def test_appends_again_after_rollback(cluster, client, table):
    client.run_job(create_query(table, "append", 10), "base")
    publish_once(client, create_query(table, "append", 1), INITIAL)
    cluster.run_command("rollback", "--table", table, "--version=1")

    for attempt in (RETRY_OF_CLEARED, CLEARED):
        publish_once(client, create_query(table, "append", 2), attempt)

    assert list_row_counts(client, table) == [10, 11, 12]


def test_concurrent_tries_append_once(client, table):
    query = create_query(table, "append", 1)
    with ThreadPoolExecutor(6) as executor:
        futures = [
            executor.submit(publish_once, client, query, attempt)
            for attempt in [INITIAL, CLEARED, RETRY_OF_CLEARED] * 2
        ]
    for future in futures:
        assert isinstance(future.exception(), stagewrite.JobAbortedError | None)
    assert list_row_counts(client, table) == [1]


def test_refuses_clear_that_reuses_generation(client, table):
    query = create_query(table, "overwrite", 1)
    publish_generation(client, query, RETRY_OF_CLEARED)
    with pytest.raises(stagewrite.InvalidInputError, match="Clear the task again"):
        publish_generation(client, query, CLEARED)
    assert list_row_counts(client, table) == [1]


def create_csv_query(table, mode, file, charge):
    file.write_text(f"charge\n{charge}\n")
    return Query(
        table=table,
        mode=mode,
        sql="SELECT charge FROM r",
        inputs={"r": f"file://{file}"},
    )


def test_refuses_other_options_after_committed_append(client, table):
    publish_once(client, create_query(table, "append", 1), INITIAL)
    with pytest.raises(stagewrite.InvalidInputError, match="other options"):
        publish_once(client, create_query(table, "append", 2), CLEARED)
    assert list_row_counts(client, table) == [1]


@pytest.mark.parametrize(("publish_query", "mode"), STRATEGIES)
@pytest.mark.parametrize("is_changed", [False, True])
def test_continues_job_only_on_same_inputs(
    cluster, client, table, publish_query, mode, is_changed
):
    def publish_rates(charge):
        query = Query(table=f"{table}_rates", sql=f"SELECT {charge} AS charge")
        client.run_job(query, f"rates-{charge}")

    publish_rates(10)
    query = Query(table=table, mode=mode, sql="FROM r", inputs={"r": f"{table}_rates"})
    job_id = INITIAL.format_job_id(0 if mode == "append" else INITIAL.generation)
    client.run_job(query, job_id, should_commit=False)
    if is_changed:
        publish_rates(200)

    assert (publish_query(client, query, INITIAL).key.job_id != job_id) == is_changed
    assert publish_query(client, query, INITIAL).is_already_committed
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
    job_id = INITIAL.format_job_id(INITIAL.generation)
    client.run_job(query, job_id, should_commit=False)
    client.run_job(Query(table=input_table, sql="SELECT 200 AS charge"), "second")
    if is_tag_moved:
        cluster.run_command(*tag_arguments, "--delete")
        cluster.run_command(*tag_arguments)

    progress = publish_generation(client, query, INITIAL)

    assert (progress.key.job_id != job_id) == is_tag_moved
    assert cluster.read_rows(table) == [[200 if is_tag_moved else 10]]


def test_republishes_overwrite_whose_input_changed(cluster, client, table, tmp_path):
    for charge in (10, 200):
        query = create_csv_query(table, "overwrite", tmp_path / "rates.csv", charge)
        publish_generation(client, query, INITIAL)
    assert cluster.read_rows(table) == [[200]]


def test_refuses_append_that_may_be_retry_or_clear(client, table, tmp_path):
    file = tmp_path / "rates.csv"
    publish_generation(client, create_csv_query(table, "append", file, 10), INITIAL)
    changed_query = create_csv_query(table, "append", file, 200)
    with pytest.raises(stagewrite.InvalidInputError, match="retry or a clear"):
        publish_generation(client, changed_query, INITIAL)
    assert list_row_counts(client, table) == [1]


def test_refuses_query_of_shifted_map_index(client, table):
    queries = [create_query(table, "append", row_count) for row_count in (1, 2)]
    for map_index, query in enumerate(queries):
        publish_once(client, query, replace(INITIAL, map_index=map_index))
    with pytest.raises(stagewrite.InvalidInputError, match="map_index=1"):
        publish_once(client, queries[1], replace(INITIAL, map_index=2))
    assert list_row_counts(client, table) == [1, 3]


@pytest.mark.parametrize("dag_id", ["nightly", "a" * 100, "夜"])
def test_refuses_query_of_map_index_after_gap(client, table, dag_id):
    query = create_query(table, "append", 1)
    task_key = (dag_id, "load", "run")
    publish_once(client, query, replace(INITIAL, task_key=task_key, map_index=900))
    with pytest.raises(stagewrite.InvalidInputError, match="map_index=900"):
        publish_once(client, query, replace(CLEARED, task_key=task_key, map_index=0))
    assert list_row_counts(client, table) == [1]

    other_run_key = (dag_id, "load", "run-2")
    publish_once(client, query, replace(INITIAL, task_key=other_run_key, map_index=0))
    assert list_row_counts(client, table) == [1, 2]


def test_concurrent_equal_map_indexes_append_at_most_once(client, table, monkeypatch):
    barrier = threading.Barrier(2, timeout=180)
    list_job_ids = client.list_job_ids

    def list_job_ids_concurrently(*arguments):
        job_ids = list_job_ids(*arguments)
        barrier.wait()
        return job_ids

    monkeypatch.setattr(client, "list_job_ids", list_job_ids_concurrently)
    query = create_query(table, "append", 1)
    with ThreadPoolExecutor(2) as executor:
        futures = [
            executor.submit(
                publish_once, client, query, replace(INITIAL, map_index=index)
            )
            for index in range(2)
        ]
    errors = [future.exception() for future in futures if future.exception()]
    assert errors
    for error in errors:
        assert isinstance(
            error, stagewrite.JobAbortedError | stagewrite.InvalidInputError
        )
    assert list_row_counts(client, table) == [1] * (2 - len(errors))


@pytest.mark.parametrize(("publish_query", "mode"), STRATEGIES)
def test_only_retry_commits_job_of_killed_try(client, table, publish_query, mode):
    query = create_query(table, mode, 1)
    killed_attempt = replace(INITIAL, kill_event=threading.Event())
    killed_attempt.kill_event.set()
    with pytest.raises(InterruptedError):
        publish_query(client, query, killed_attempt)
    assert list_row_counts(client, table) == []

    assert not publish_query(client, query, INITIAL).is_already_committed
    assert list_row_counts(client, table) == [1]


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def start_try(attempt):
    return replace(attempt, reported_jobs=[])


def stage_item(table, directory, item):
    file = directory / "staged.csv"
    file.write_text(f"id\n{item}\n")
    inputs = {"staged": f"file://{file}"}
    return Query(table=table, mode="append", sql="FROM staged", inputs=inputs)


@pytest.mark.parametrize("should_republish", [None, True])
@pytest.mark.parametrize("row_count", [1, 2])
def test_refuses_second_append_of_try(client, tmp_path, should_republish, row_count):
    table = f"file://{tmp_path}/items"
    attempt = start_try(INITIAL)
    publish_task(client, create_query(table, "append", 1), attempt, should_republish)
    query = create_query(f"file://{tmp_path}//items/", "append", row_count)
    with pytest.raises(stagewrite.InvalidInputError, match="its own task"):
        publish_task(client, query, attempt, should_republish)
    assert list_row_counts(client, table) == [1]


def test_try_overwrites_table_concurrently(cluster, client, tmp_path):
    table = f"file://{tmp_path}/days"
    client.run_job(Query(table=table, sql="SELECT 0 AS id"), "base")
    attempt = start_try(replace(INITIAL, is_first_try=True))

    def overwrite_day(day):
        location = f"file://{tmp_path}{'/' * day}days"
        query = Query(table=location, sql=f"SELECT {day} AS id", where=f"id = {day}")
        publish_task(client, query, attempt, None)

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(overwrite_day, (1, 2, 3)))
    assert cluster.read_rows(table) == [[0], [1], [2], [3]]


def test_try_appends_to_two_tables(client, table):
    tables = (table, f"{table}_audit")
    for attempt in map(start_try, (INITIAL, CLEARED)):
        for location in tables:
            publish_task(client, create_query(location, "append", 1), attempt, None)
    assert [list_row_counts(client, location) for location in tables] == [[1], [1]]


def test_try_overwrites_table_several_times(client, table):
    for attempt in map(start_try, (INITIAL, CLEARED)):
        for row_count in (1, 2, 2):
            publish_task(
                client, create_query(table, "overwrite", row_count), attempt, None
            )
    assert list_row_counts(client, table) == [1, 2, 1, 2]


@pytest.mark.parametrize(
    ("first_item", "next_item"),
    [
        (1, 20),
        (1, 2),
        pytest.param("1\n" * 2500 + "1", "2\n" * 2501 + "2", id="large"),
        pytest.param(
            "1\n" * 2500 + "1",
            "2\n" * 2500 + "2",
            id="large-with-equal-size",
            marks=expect_failure("The file has no content digest"),
        ),
    ],
)
def test_retry_refuses_next_item_with_same_query(
    client, table, tmp_path, first_item, next_item
):
    assert not is_item_refused(client, table, tmp_path, first_item, INITIAL)
    assert is_item_refused(client, table, tmp_path, next_item, INITIAL)
    assert list_row_counts(client, table) == [len(str(first_item).splitlines())]


def is_item_refused(client, table, directory, item, attempt):
    try:
        publish_task(
            client, stage_item(table, directory, item), start_try(attempt), None
        )
    except stagewrite.InvalidInputError as error:
        if "other content" not in str(error):
            raise
        return True
    return False


@pytest.mark.parametrize("change", ["rewrite", "add", "delete"])
def test_reports_append_if_no_file_has_other_content(client, table, tmp_path, change):
    query = stage_item(table, tmp_path, "1\n" * 2500 + "1").model_copy(
        update={"inputs": {"staged": f"file://{tmp_path}"}}
    )
    publish_task(client, query, start_try(INITIAL), None)
    file = tmp_path / "staged.csv"
    if change == "delete":
        file.unlink()
    else:
        target = file if change == "rewrite" else tmp_path / "added.csv"
        target.write_text(file.read_text())
    for attempt in map(start_try, (INITIAL, rename_task(INITIAL))):
        assert publish_task(client, query, attempt, None).is_already_committed
    assert list_row_counts(client, table) == [2501]


def test_clear_reports_append_whose_input_file_was_modified(client, table, tmp_path):
    for item, attempt in enumerate(
        (INITIAL, CLEARED, replace(INITIAL, is_first_try=True))
    ):
        assert not is_item_refused(client, table, tmp_path, item, attempt)
    assert list_row_counts(client, table) == [1]


def rename_task(attempt):
    task_key = ("nightly", "renamed", TASK_KEY[2])
    return replace(attempt, task_key=task_key, removed_task_keys=[TASK_KEY])


@pytest.mark.parametrize("map_index", [None, 1])
def test_clear_of_renamed_task_appends_nothing(client, table, map_index):
    query = create_query(table, "append", 1)
    attempt = replace(INITIAL, map_index=map_index)
    publish_once(client, query, attempt)
    progress = publish_once(client, query, rename_task(attempt))
    assert list_row_counts(client, table) == [1]
    assert progress.is_already_committed


def test_split_task_refuses_next_item_with_same_query(client, table, tmp_path):
    publish_task(client, stage_item(table, tmp_path, 1), start_try(INITIAL), None)
    for item in (1, 20):
        task_key = ("nightly", f"load_{item}", TASK_KEY[2])
        attempt = replace(rename_task(INITIAL), task_key=task_key, is_first_try=True)
        assert is_item_refused(client, table, tmp_path, item, attempt) == (item == 20)
    assert list_row_counts(client, table) == [1]


def test_refuses_shifted_map_index_of_renamed_task(client, table):
    query = create_query(table, "append", 1)
    publish_once(client, query, replace(INITIAL, map_index=0))
    with pytest.raises(stagewrite.InvalidInputError, match="map_index=0"):
        publish_once(client, query, rename_task(replace(INITIAL, map_index=1)))
    assert list_row_counts(client, table) == [1]


def test_renamed_task_does_not_repeat_query_of_own_table(cluster, client, tmp_path):
    table = f"file://{tmp_path}/balances"
    client.run_job(Query(table=table, sql="SELECT 100 AS balance"), "base")
    query = Query(
        table=table,
        sql="SELECT balance + 10 AS balance FROM own",
        inputs={"own": f"file://{tmp_path}//balances"},
    )
    for attempt in (INITIAL, rename_task(INITIAL)):
        publish_task(client, query, attempt, None)
    assert cluster.read_rows(table) == [[110]]


def test_appends_other_query_than_that_of_removed_task(client, table):
    publish_once(client, create_query(table, "append", 1), INITIAL)
    publish_once(client, create_query(table, "append", 2), rename_task(INITIAL))
    assert list_row_counts(client, table) == [1, 3]


@pytest.mark.parametrize("map_index", [0, 1])
def test_appends_other_sql_than_that_of_removed_mapped_task(client, table, map_index):
    attempt = replace(INITIAL, map_index=0, has_common_sql=True)
    publish_once(
        client, Query(table=table, mode="append", sql="SELECT 1 AS id"), attempt
    )
    new_attempt = rename_task(replace(attempt, map_index=map_index))
    publish_once(
        client, Query(table=table, mode="append", sql="SELECT 2 AS id"), new_attempt
    )
    assert list_row_counts(client, table) == [1, 2]


@expect_failure("The requests equal those of a second DAG with the same query")
def test_run_of_renamed_dag_appends_nothing(client, table):
    query = create_query(table, "append", 1)
    publish_once(client, query, INITIAL)
    publish_once(client, query, replace(INITIAL, task_key=("renamed", *TASK_KEY[1:])))
    assert list_row_counts(client, table) == [1]


@pytest.mark.parametrize(
    "is_first_try",
    [
        True,
        pytest.param(False, marks=expect_failure("It equals a deleted run's retry")),
    ],
)
def test_recreated_run_overwrites_again(client, table, is_first_try):
    query = create_query(table, "overwrite", 1)
    publish_task(client, query, replace(INITIAL, is_first_try=True), None)
    client.run_job(create_query(table, "overwrite", 2), "other")

    publish_task(client, query, replace(INITIAL, is_first_try=is_first_try), None)

    assert publish_task(client, query, INITIAL, None).is_already_committed
    assert list_row_counts(client, table) == [1, 2, 1]


@pytest.mark.parametrize("should_republish", [None, True])
def test_recreated_run_does_not_append_again(client, table, should_republish):
    attempt = replace(INITIAL, is_first_try=True)
    for _ in range(2):
        publish_task(
            client, create_query(table, "append", 1), attempt, should_republish
        )
    assert list_row_counts(client, table) == [1]


@pytest.mark.parametrize(
    ("changes", "has_common_sql"),
    [
        ({"sql": "SELECT $item || '!' AS item"}, True),
        (
            {"sql": "SELECT $item || $a AS item", "parameters": {"item": "b", "a": ""}},
            True,
        ),
        ({"checks": ["FROM t WHERE item IS NULL"]}, False),
        pytest.param(
            {"sql": "SELECT $item || '!' AS item"},
            False,
            marks=expect_failure(
                "SQL that can depend on the index may be another item"
            ),
        ),
    ],
)
def test_refuses_shifted_item_of_changed_query(client, table, changes, has_common_sql):
    attempt = replace(INITIAL, map_index=0, has_common_sql=has_common_sql)
    query = Query(
        table=table, mode="append", sql="SELECT $item AS item", parameters={"item": "b"}
    )
    publish_once(client, query, attempt)
    changed_query = query.model_copy(update=changes)
    with suppress(stagewrite.InvalidInputError):
        publish_once(client, changed_query, replace(attempt, map_index=1))
    assert list_row_counts(client, table) == [1]

    parameters = {**changed_query.parameters, "item": "c"}
    new_item = changed_query.model_copy(update={"parameters": parameters})
    publish_once(client, new_item, replace(attempt, map_index=2))
    assert list_row_counts(client, table) == [1, 2]


def test_appends_other_input_with_changed_sql(client, table, tmp_path):
    attempt = replace(INITIAL, map_index=0, has_common_sql=True)
    publish_once(
        client, create_csv_query(table, "append", tmp_path / "a.csv", 1), attempt
    )
    query = create_csv_query(table, "append", tmp_path / "b.csv", 2)
    changed_query = query.model_copy(update={"sql": "FROM r"})
    publish_once(client, changed_query, replace(attempt, map_index=1))
    assert list_row_counts(client, table) == [1, 2]


class TaskTimeoutError(BaseException):
    """Like Airflow's timeout, which a signal handler raises."""


@pytest.mark.parametrize(("publish_query", "mode"), STRATEGIES)
@pytest.mark.parametrize("error_type", [InterruptedError, TaskTimeoutError])
def test_kill_during_checks_publishes_nothing(
    client, table, monkeypatch, publish_query, mode, error_type
):
    slow_check = "SELECT 1 FROM t, range(300000000) r(id) WHERE hash(id) = t.range + 1"
    query = Query(table=table, mode=mode, sql="FROM range(1)", checks=[slow_check])
    attempt = replace(INITIAL, kill_event=threading.Event())
    send_submission = client._send_submission

    def kill_after_commit_request(submission):
        progress = send_submission(submission)
        if submission.body["shouldCommit"]:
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

    publish_query(client, query, INITIAL)
    assert list_row_counts(client, table) == [1]


@expect_failure("The cluster cannot tell a dead client from a disconnected one")
def test_job_of_process_that_died_during_commit_publishes_nothing(client, table):
    query = create_query(table, "append", 1)
    client.run_job(query, "job", should_commit=False)
    # The last request of a task that receives SIGKILL during its job's checks.
    client.submit_job(query, "job")
    client.follow_job(table, "job")
    assert list_row_counts(client, table) == []


@pytest.mark.parametrize(("publish_query", "mode"), STRATEGIES)
def test_publishes_input_that_was_replaced_after_staging(
    cluster, client, table, tmp_path, monkeypatch, publish_query, mode
):
    file = tmp_path / "rates.csv"
    run_job = client.run_job

    def replace_input_after_staging(*arguments, **options):
        progress = run_job(*arguments, **options)
        if progress.phase == "STAGED":
            file.write_text("charge\n200\n")
        return progress

    monkeypatch.setattr(client, "run_job", replace_input_after_staging)
    publish_query(client, create_csv_query(table, mode, file, 10), INITIAL)
    assert cluster.read_rows(table) == [[200]]


def test_aborts_open_job_of_shifted_map_index(client, table):
    query = create_query(table, "append", 1)
    open_job_id = replace(INITIAL, map_index=1).format_job_id(0)
    client.run_job(query, open_job_id, should_commit=False)

    publish_once(client, query, replace(CLEARED, map_index=0))

    assert client.compare_job(query, open_job_id).status == "ABORTED"
    assert list_row_counts(client, table) == [1]


def test_does_not_repeat_query_of_own_table_under_other_name(cluster, client, tmp_path):
    table = f"file://{tmp_path}/balances"
    client.run_job(Query(table=table, sql="SELECT 100 AS balance"), "base")
    query = Query(
        table=table,
        sql="SELECT balance + 10 AS balance FROM own",
        inputs={"own": f"file://{tmp_path}//balances"},
    )
    for attempt in (INITIAL, INITIAL, CLEARED):
        publish_task(client, query, attempt, None)
    assert cluster.read_rows(table) == [[110]]


def test_appends_again_after_drop(cluster, client, table):
    query = create_query(table, "append", 1)
    job_id = publish_once(client, query, INITIAL).key.job_id
    client.get_profile(table, job_id)
    cluster.run_command("drop", "--table", table, "--yes")

    assert not publish_once(client, query, CLEARED).is_already_committed
    assert list_row_counts(client, table) == [1]


def test_job_id_is_stable_and_distinct():
    assert (
        INITIAL.format_job_id(0)
        == "nightly-load-scheduled-2027-01-07T02-00-00-00-00.eda4980a5be8c18a.0"
    )
    assert replace(INITIAL, map_index=7).format_job_id(0) == replace(
        INITIAL, task_key=[*TASK_KEY, "7"]
    ).format_job_id(0)
    keys = [("a-b", "c"), ("a", "b-c"), ("夜",), ("日",), ("a" * 250,), ("a" * 251,)]
    job_ids = {TaskAttempt(key, 0, False).format_job_id(1000) for key in keys}
    assert len(job_ids) == len(keys)
    assert all(len(job_id) <= 128 and job_id.isascii() for job_id in job_ids)


def test_append_and_query_of_own_table_are_not_idempotent(table):
    assert is_idempotent(Query(table=table, inputs={"other": f"{table}_other"}))
    assert not is_idempotent(Query(table=table, mode="append"))
    assert not is_idempotent(Query(table=f"{table}/", inputs={"own": table}))
