"""Retries and clears of a scheduler's task, against a real cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import stagewrite
from stagewrite import Query
from stagewrite.scheduling import (
    TaskAttempt,
    is_idempotent,
    publish_generation,
    publish_once,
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
    query, corrected_query = create_query(table, mode, 1), create_query(table, mode, 2)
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


def test_job_id_is_stable_and_distinct():
    assert (
        INITIAL.format_job_id(0)
        == "nightly-load-scheduled-2027-01-07T02-00-00-00-00.eda4980a5be8c18a.0"
    )
    keys = [("a-b", "c"), ("a", "b-c"), ("夜",), ("日",), ("a" * 250,), ("a" * 251,)]
    job_ids = {TaskAttempt(key, 0, False).format_job_id(1000) for key in keys}
    assert len(job_ids) == len(keys)
    assert all(len(job_id) <= 128 and job_id.isascii() for job_id in job_ids)


def test_append_and_query_of_own_table_are_not_idempotent(table):
    assert is_idempotent(Query(table=table, inputs={"other": f"{table}_other"}))
    assert not is_idempotent(Query(table=table, mode="append"))
    assert not is_idempotent(Query(table=f"{table}/", inputs={"own": table}))
