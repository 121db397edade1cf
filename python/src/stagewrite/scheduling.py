"""Maps the tries of a scheduler's task to job ids. It does not depend on Airflow.

A scheduler does not reveal every clear. So a try continues or reports an earlier job
only after comparing it with the query and the current inputs.
"""

import hashlib
import itertools
import json
import re
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from os.path import commonprefix

from stagewrite.client import Client
from stagewrite.errors import AuthenticationError, InvalidInputError, StagewriteError
from stagewrite.query import Query
from stagewrite.responses import JobComparison, JobKey, JobProgress

# Airflow's max_map_length is 1024 by default.
_MAP_INDEX_LIMIT = 100_000
# The options that do not change which rows a query publishes.
_ROW_INDEPENDENT_OPTIONS = frozenset(
    {
        "batch-size",
        "checks",
        "partition-by",
        "property",
        "sort-by",
        "split-input",
        "target-file-size",
    }
)
# The writes of a try to one table share their job ids. Keyed by the first of them.
_WRITE_LOCKS: dict[JobKey, threading.Lock] = {}


@dataclass(frozen=True)
class TaskAttempt:
    """One try of a task.

    Attributes:
        task_key: Identifies the task and its run. It is the same for all tries.
        generation: The same for automatic retries, and higher after each clear.
        is_first_after_clear: Whether a clear, and not a retry, started this try.
            False is no proof of a retry.
        map_index: The index of a mapped task, which extends `task_key`.
        kill_event: Set when the scheduler ends this try, which then commits nothing.
        is_first_try: Whether the run has not tried this task before, so that any
            stored job belongs to a deleted run with the same id.
        has_common_sql: Whether every map index has the same SQL.
        removed_task_keys: The keys of the run's tasks that its DAG no longer has.
            Any of them may be this task under an earlier name.
        reported_jobs: The committed job of each write that this try has finished.
            All writes of a try share this list, because they share their job ids.
            None if the task writes only once.
    """

    task_key: Sequence[str]
    generation: int
    is_first_after_clear: bool
    map_index: int | None = None
    kill_event: threading.Event = field(default_factory=threading.Event)
    is_first_try: bool = False
    has_common_sql: bool = False
    removed_task_keys: Sequence[Sequence[str]] = ()
    reported_jobs: list[JobKey] | None = None

    def has_reported_job(self, key: JobKey) -> bool:
        """Return whether an earlier write of this try has returned the job `key`."""
        return key in (self.reported_jobs or ())

    def format_job_id(self, index: int) -> str:
        """Return the id of the task's job with this `index`.

        The format must never change, or a cleared append would be published again.
        """
        key = list(self.task_key)
        if self.map_index is not None:
            key.append(str(self.map_index))
        digest = hashlib.sha256(json.dumps(key).encode()).hexdigest()
        return f"{_format_job_id_prefix(key) or 'task'}.{digest[:16]}.{index}"

    def generate_job_ids(self, generation: int) -> Iterator[str]:
        """Yield the ids of a generation's jobs, each of which replaces the previous."""
        first_id = self.format_job_id(generation)
        yield first_id
        yield from (f"{first_id}.{number}" for number in itertools.count(1))


def _format_job_id_prefix(key: Sequence[str]) -> str:
    return "-".join(re.findall("[A-Za-z0-9]+", " ".join(key)))[:96]


def is_idempotent(query: Query) -> bool:
    """Return False if the text of `query` shows that it must not be published twice."""
    reads_own_table = any(
        f"{location}/".startswith(f"{query.table.rstrip('/')}/")
        for locations in query.list_input_locations().values()
        for location in locations
    )
    return query.mode != "append" and not reads_own_table


def publish_task(
    client: Client, query: Query, attempt: TaskAttempt, should_republish: bool | None
) -> JobProgress:
    """Publish `query`. By default, a clear repeats only an idempotent query.

    Concurrent writes of one task to one table run sequentially.
    """
    # The cluster normalizes the table's location.
    key = client.get_progress(query.table, attempt.format_job_id(0)).key
    with _WRITE_LOCKS.setdefault(key, threading.Lock()):
        return _publish_write(client, query, attempt, should_republish)


def _publish_write(
    client: Client, query: Query, attempt: TaskAttempt, should_republish: bool | None
) -> JobProgress:
    if should_republish is None:
        # Only the cluster recognizes the table under another name.
        should_republish = is_idempotent(query) and not (
            query.inputs
            and (attempt.removed_task_keys or _list_jobs(client, query.table, attempt))
            and client.reads_own_table(query)
        )
    publish_query = publish_generation if should_republish else publish_once
    progress = publish_query(client, query, attempt)
    if progress.phase != "COMMITTED" or attempt.reported_jobs is None:
        return progress
    attempt.reported_jobs.append(progress.key)
    if attempt.reported_jobs.count(progress.key) > 1 and not (
        should_republish and _is_repeatable(client, query)
    ):
        raise _create_second_write_error(progress.key)
    return progress


def _create_second_write_error(key: JobKey) -> InvalidInputError:
    return InvalidInputError(
        f"This try has already written {key.table} as job {key.job_id!r}. Its second "
        "write was not published, because a retry could not distinguish the two. Move "
        "the second write to its own task, or roll that job back and use one query"
    )


def publish_generation(
    client: Client, query: Query, attempt: TaskAttempt
) -> JobProgress:
    """Publish `query` once for each generation, and again if its inputs have changed.

    Unfinished jobs of earlier generations are aborted first, so that none of them
    can publish outdated rows afterwards.
    """
    for generation in range(attempt.generation):
        for job_id in attempt.generate_job_ids(generation):
            if _abort_existing_job(client, query.table, job_id) is None:
                break
    job_ids = attempt.generate_job_ids(attempt.generation)
    job_id = next(job_ids)
    if (
        attempt.is_first_after_clear
        and (outcome := _abort_existing_job(client, query.table, job_id)) is not None
        and not attempt.has_reported_job(outcome.key)
    ):
        raise InvalidInputError(
            f"Job {job_id!r} belongs to a try before the clear, because the task's "
            "retries were reduced. Clear the task again"
        )
    for next_id in job_ids:
        comparison = _compare_planned_job(client, query, job_id)
        if comparison.status is None:
            break
        if _compare_planned_job(client, query, next_id).status is None:
            is_run_recreated = attempt.is_first_try and _is_repeatable(client, query)
            if not is_run_recreated and (
                comparison.has_same_inputs or comparison.status == "ABORTED"
            ):
                break
            outcome = client.abort_job(query.table, job_id)
            if outcome.phase == "ROLLED_BACK" and not is_run_recreated:
                return outcome
            if outcome.result is not None and not _is_repeatable(client, query):
                if attempt.has_reported_job(outcome.key):
                    raise _create_second_write_error(outcome.key)
                raise InvalidInputError(
                    f"Job {job_id!r} published version {outcome.result.version} with "
                    "other options or inputs, and this try may be a retry or a clear. "
                    "To publish again, clear the task; otherwise mark it as successful"
                )
        job_id = next_id
    progress = _stage_job(client, query, job_id)
    return _commit_job(client, query, attempt, progress, successor_id=next_id)


def _is_repeatable(client: Client, query: Query) -> bool:
    return query.mode != "append" and not client.reads_own_table(query)


def publish_once(client: Client, query: Query, attempt: TaskAttempt) -> JobProgress:
    """Publish `query` unless a try of any generation has done so.

    A job index is used only after the job of every lower index was aborted or rolled
    back. That is read from the table, so concurrent tries cannot publish twice.
    """
    stored_ids = _list_jobs(client, query.table, attempt)
    for job_id in map(attempt.format_job_id, itertools.count()):
        comparison = _compare_planned_job(client, query, job_id)
        if comparison.status is None or (
            comparison.status == "OPEN"
            and comparison.has_same_inputs
            and not attempt.is_first_after_clear
        ):
            break
        # An abort leaves a committed job as it is, and reports a later rollback.
        if client.abort_job(query.table, job_id).phase == "COMMITTED":
            return _report_commit(client, query, attempt, job_id)
    # publish_generation, which skips indexes, may have run this task before.
    for other_id in stored_ids:
        if (
            other_id != job_id
            and client.abort_job(query.table, other_id).phase == "COMMITTED"
        ):
            return _report_commit(client, query, attempt, other_id)
    for map_index, other_id in _list_task_jobs(
        client, query.table, attempt.removed_task_keys
    ):
        if map_index == attempt.map_index and _has_published_rows(
            client, query, other_id, has_common_sql=False
        ):
            return _report_commit(client, query, attempt, other_id, is_own_job=False)
    progress = _stage_job(client, query, job_id)
    if progress.phase == "STAGED":
        # This job is stored, so of two concurrent indexes at least one lists the other.
        _check_other_map_indexes(client, query, attempt, job_id)
    return _commit_job(client, query, attempt, progress)


def _stage_job(client: Client, query: Query, job_id: str) -> JobProgress:
    """Run a job without its commit, so that it publishes nothing if the task dies."""
    return _run_submission(client, query, job_id, should_commit=False)


def _run_submission(
    client: Client,
    query: Query,
    job_id: str,
    *,
    should_commit: bool,
    should_restart: bool = False,
    on_progress: Callable[[JobProgress], object] | None = None,
) -> JobProgress:
    """Run a job, after any running submission with the other `should_commit`."""
    while True:
        try:
            return client.run_job(
                query,
                job_id,
                should_commit=should_commit,
                should_restart=should_restart,
                show_progress=False,
                on_progress=on_progress,
            )
        except InvalidInputError as error:
            if (
                "is already running" not in str(error)
                or not _compare_planned_job(client, query, job_id).has_same_options
            ):
                raise
        while client.get_progress(query.table, job_id).phase in (
            "RUNNING",
            "COMMITTING",
        ):
            pass


def _commit_job(
    client: Client,
    query: Query,
    attempt: TaskAttempt,
    progress: JobProgress,
    successor_id: str | None = None,
) -> JobProgress:
    """Commit the job that `progress` describes, if its phase is STAGED.

    Only an abort cancels a requested commit. After one, the job `successor_id` is
    opened, so that a retry does not take the abort for an operator's.
    """
    if progress.phase != "STAGED":
        return progress
    job_id = progress.key.job_id

    def check_kill_event(current: JobProgress | None = None) -> None:
        if attempt.kill_event.is_set() and not (current and current.has_ended):
            raise InterruptedError(
                f"Job {job_id!r} was not committed: its task was killed"
            )

    check_kill_event()
    request_commit = partial(
        _run_submission,
        client,
        query,
        job_id,
        should_commit=True,
        on_progress=check_kill_event,
    )
    try:
        try:
            return request_commit()
        except InvalidInputError:
            # The second submission refuses an input that was replaced after its read.
            comparison = client.compare_job(query, job_id)
            if (
                comparison.status != "OPEN"
                or not comparison.has_same_options
                or comparison.has_same_inputs
            ):
                raise
            check_kill_event()
            return request_commit(should_restart=True)
    except StagewriteError:
        raise
    except BaseException as error:  # Airflow's timeout is no Exception.
        outcome = client.abort_job(query.table, job_id)
        if outcome.result is None and successor_id is not None:
            client.submit_job(query, successor_id, should_commit=False)
        if outcome.result is not None and isinstance(error, InterruptedError):
            return outcome
        raise


def _report_commit(
    client: Client,
    query: Query,
    attempt: TaskAttempt,
    job_id: str,
    *,
    is_own_job: bool = True,
) -> JobProgress:
    """Return the outcome of a committed job, which must have the options of `query`.

    Only a clear or a recreated run of the job's own task accepts a modified input file.
    """
    try:
        progress = client.run_job(query, job_id, show_progress=False)
    except InvalidInputError as error:
        key = client.get_progress(query.table, job_id).key
        if attempt.has_reported_job(key):
            raise _create_second_write_error(key) from error
        raise InvalidInputError(
            f"An earlier try published job {job_id!r}, and this try cannot repeat it: "
            f"{error}. To publish this query, roll that version back and clear the task"
        ) from error
    if attempt.has_reported_job(progress.key):
        raise _create_second_write_error(progress.key)
    is_rerun = is_own_job and (attempt.is_first_after_clear or attempt.is_first_try)
    if not is_rerun and client.compare_job(query, job_id).has_modified_input_file:
        raise InvalidInputError(
            f"Job {job_id!r} has published this query, but an input file now has other "
            "content, which was not published. If it has additional rows, write them "
            "in a new task from another file name. If it corrects that job's rows, roll "
            "the job back and clear the task. Otherwise mark the task as successful"
        )
    return progress


def _check_other_map_indexes(
    client: Client, query: Query, attempt: TaskAttempt, own_job_id: str
) -> None:
    """Refuse a query that another index has published, before a clear shifted them.

    An unfinished job with this query is aborted, because its index may no longer exist.
    """
    if attempt.map_index is None:
        return
    # A removed task with other SQL may be unrelated to this one.
    for task_keys, has_common_sql in (
        ([attempt.task_key], attempt.has_common_sql),
        (attempt.removed_task_keys, False),
    ):
        for map_index, job_id in _list_task_jobs(client, query.table, task_keys):
            if map_index == attempt.map_index or not _has_published_rows(
                client, query, job_id, has_common_sql=has_common_sql
            ):
                continue
            client.abort_job(query.table, own_job_id)
            raise InvalidInputError(
                f"Job {job_id!r} of map_index={map_index} has published the query of "
                f"map_index={attempt.map_index} or an earlier form of it, so its rows "
                "would count twice. If that is intended, set republish_on_clear=True"
            )


def _has_published_rows(
    client: Client, query: Query, job_id: str, *, has_common_sql: bool
) -> bool:
    """Return whether a job has published `query`, or an earlier form of it.

    Such a job is aborted if it is unfinished.
    """
    comparison = client.compare_job(query, job_id)
    has_same_item = comparison.has_same_options or (
        comparison.different_options is not None
        and all(
            name.partition(" ")[0] in _ROW_INDEPENDENT_OPTIONS
            or (name == "sql" and has_common_sql)
            for name in comparison.different_options
        )
    )
    return has_same_item and client.abort_job(query.table, job_id).phase == "COMMITTED"


def _list_task_jobs(
    client: Client, table: str, task_keys: Sequence[Sequence[str]]
) -> Iterator[tuple[int | None, str]]:
    """Yield the map index and id of each stored job of the tasks `task_keys`.

    An index has no job if it was refused or writes another table, so jobs are listed.
    """
    prefixes = [_format_job_id_prefix(task_key) for task_key in task_keys]
    job_ids = client.list_job_ids(table, commonprefix(prefixes)) if prefixes else []
    for task_key, prefix in zip(task_keys, prefixes, strict=True):
        job_ids_by_digest: dict[str, list[str]] = {}
        for job_id in job_ids:
            if job_id.startswith(prefix) and "." in job_id:
                job_ids_by_digest.setdefault(job_id.split(".")[1], []).append(job_id)
        # A truncated id contains its map index only in the digest.
        for map_index in itertools.chain([None], range(_MAP_INDEX_LIMIT)):
            if not job_ids_by_digest:
                break
            first_id = TaskAttempt(task_key, 0, False, map_index).format_job_id(0)
            for job_id in job_ids_by_digest.pop(first_id.split(".")[1], []):
                yield map_index, job_id


def _list_jobs(client: Client, table: str, attempt: TaskAttempt) -> list[str]:
    """Return the ids of the stored jobs of every generation up to that of `attempt`."""
    # No job has these options, so the comparison lists no input.
    probe = Query(table=table)
    return [
        job_id
        for generation in range(attempt.generation + 1)
        for job_id in itertools.takewhile(
            lambda job_id: client.compare_job(probe, job_id).status is not None,
            attempt.generate_job_ids(generation),
        )
    ]


def _compare_planned_job(client: Client, query: Query, job_id: str) -> JobComparison:
    """Compare `query` with a job, once the inputs that it has pinned are stored."""
    while client.get_progress(query.table, job_id).phase == "PLANNING":
        pass
    return client.compare_job(query, job_id)


def _abort_existing_job(client: Client, table: str, job_id: str) -> JobProgress | None:
    """Return the job's outcome, or None if the job does not exist."""
    try:
        return client.abort_job(table, job_id)
    except AuthenticationError:
        raise
    except InvalidInputError:
        return None
