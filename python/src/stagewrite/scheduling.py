"""Maps the writes of a scheduler's task to jobs. It does not depend on Airflow.

A write has a sequence of job ids, and uses one only after the jobs of all earlier ones
have ended. That is read from the table, so retries, clears and concurrent tries need
not be told apart.
"""

import hashlib
import itertools
import json
import re
import threading
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from stagewrite.client import Client, check_success
from stagewrite.errors import InvalidInputError, JobAbortedError, StagewriteError
from stagewrite.query import Query
from stagewrite.responses import JobKey, JobProgress, Phase

# A job id has at most 128 characters. These limits leave room for the suffixes.
_PLAIN_JOB_ID = re.compile(r"(?!.*\.attempt-\d+$)[A-Za-z0-9][A-Za-z0-9._-]{0,112}")
_READABLE_PREFIX_LENGTH = 96
# The ids that releases before 0.4.0 derived from a task's key.
_LEGACY_JOB_ID = re.compile(r"(?P<prefix>[^.]+)\.(?P<digest>[0-9a-f]{16})(\.\d+){1,2}")
# Airflow's max_map_length is 1024 by default.
_MAP_INDEX_LIMIT = 100_000
# Threads that share a sequence of ids would abort each other's jobs.
_WRITE_LOCKS: dict[JobKey, threading.Lock] = {}


@dataclass(frozen=True)
class TaskAttempt:
    """One try of a task. The scheduler sets `kill_event` when it ends the try."""

    dag_id: str
    task_id: str
    run_id: str
    map_index: int | None = None
    kill_event: threading.Event = field(default_factory=threading.Event)

    def get_key(self, map_index: int | None) -> list[str]:
        """Return what identifies all tries of this task with `map_index`."""
        key = [self.dag_id, self.task_id, self.run_id]
        return key if map_index is None else [*key, str(map_index)]


def publish_task(
    client: Client, query: Query, attempt: TaskAttempt, job_id: str | None = None
) -> JobProgress:
    """Publish `query`: once for each `job_id`, or without one, once for each call."""
    if job_id is None:
        _check_repeatable(client, query)
        first_id = _derive_job_id(attempt.get_key(attempt.map_index))
    elif not job_id:
        raise InvalidInputError("job_id is empty; expected a name for the written data")
    else:
        is_plain = _PLAIN_JOB_ID.fullmatch(job_id)
        first_id = job_id if is_plain else _derive_job_id([job_id])
    write = _Write(client, query, attempt, is_published_once=job_id is not None)
    later_ids = (f"{first_id}.attempt-{number}" for number in itertools.count(2))
    key = JobKey(table=write.locate_table(), job_id=first_id)
    with _WRITE_LOCKS.setdefault(key, threading.Lock()):
        progress = write.try_job_id(first_id)
        while progress is None:
            progress = write.try_job_id(next(later_ids))
        return progress


def _check_repeatable(client: Client, query: Query) -> None:
    if query.mode == "append" or client.reads_own_table(query):
        action = "appends to" if query.mode == "append" else "reads its own table"
        raise InvalidInputError(
            f"job_id is missing. The query {action} {query.table}, so a repetition "
            "would count rows twice. Set job_id to a template that names the written "
            "data, such as 'shipments-{{ ds }}'"
        )


def _derive_job_id(key: Sequence[str]) -> str:
    return f"{_format_prefix(key) or 'task'}.{_compute_digest(key)}"


def _format_prefix(key: Sequence[str]) -> str:
    words = re.findall("[A-Za-z0-9]+", " ".join(key))
    return "-".join(words)[:_READABLE_PREFIX_LENGTH]


def _compute_digest(key: Sequence[str]) -> str:
    return hashlib.sha256(json.dumps(key).encode()).hexdigest()[:16]


@dataclass(frozen=True)
class _Write:
    client: Client
    query: Query
    attempt: TaskAttempt
    is_published_once: bool

    def locate_table(self) -> str:
        """Return the table's location, as the cluster normalizes it."""
        return self.client.get_progress(self.query.table, uuid.uuid4().hex).key.table

    def try_job_id(self, job_id: str) -> JobProgress | None:
        """Return the write's outcome, or None if `job_id` has ended without it."""
        try:
            progress = self._await_phase_end(job_id, "PLANNING")
        except InvalidInputError:
            if self.is_published_once:
                raise
            # If only this id is refused, it has ended, as in a dropped catalog table.
            self.locate_table()
            return None
        if progress.result is None:
            comparison = self.client.compare_job(self.query, job_id)
            if comparison.status is None:
                if self.is_published_once:
                    self._check_legacy_jobs(job_id)
                return self._finish_job(job_id)
            if comparison.status == "OPEN" and comparison.has_same_inputs:
                # An earlier try may have requested the commit.
                self._await_phase_end(job_id, "COMMITTING")
                try:
                    return self._finish_job(job_id)
                except StagewriteError as error:
                    # A new plan can succeed where this one cannot, as after a conflict.
                    if error.is_retryable or isinstance(error, JobAbortedError):
                        raise
        if self._end_job(job_id) != "COMMITTED" or not self.is_published_once:
            return None
        try:
            # The cluster refuses other options and changed input files.
            return self.client.run_job(self.query, job_id, show_progress=False)
        except InvalidInputError as error:
            raise InvalidInputError(
                f"{error}. If this task writes other data, job_id must name it. To "
                "replace that job's rows, roll its version back and clear the task"
            ) from error

    def _await_phase_end(self, job_id: str, phase: Phase) -> JobProgress:
        while True:
            progress = self.client.get_progress(self.query.table, job_id)
            if progress.phase != phase:
                return progress

    def _end_job(self, job_id: str) -> Phase:
        """Abort a job unless it has committed, and return its final phase."""
        return self.client.abort_job(self.query.table, job_id).phase

    def _finish_job(self, job_id: str) -> JobProgress | None:
        """Stage a job before its commit, so that a task that dies publishes nothing."""
        progress = self.client.run_job(
            self.query, job_id, should_commit=False, show_progress=False
        )
        if progress.phase != "STAGED":
            # This try has requested no commit, so the commit is another try's.
            return progress if self.is_published_once else None
        self._check_kill_event()
        try:
            return self._commit_job(job_id)
        except StagewriteError:
            raise
        except BaseException as error:  # Airflow's timeout is no Exception.
            # Unlike a client that stops polling, an abort tells the outcome.
            outcome = self.client.abort_job(self.query.table, job_id)
            if outcome.result is not None and isinstance(error, InterruptedError):
                return check_success(outcome)
            raise

    def _commit_job(self, job_id: str) -> JobProgress:
        request_commit = partial(
            self.client.run_job,
            self.query.model_copy(update={"requires_client": True}),
            job_id,
            show_progress=False,
            on_progress=self._check_kill_event,
        )
        try:
            return request_commit()
        except InvalidInputError:
            # The second submission refuses an input that was replaced after its read.
            comparison = self.client.compare_job(self.query, job_id)
            if (
                comparison.status != "OPEN"
                or not comparison.has_same_options
                or comparison.has_same_inputs
            ):
                raise
            self._check_kill_event()
            return request_commit(should_restart=True)

    def _check_kill_event(self, progress: JobProgress | None = None) -> None:
        if self.attempt.kill_event.is_set() and not (progress and progress.has_ended):
            raise InterruptedError("The job was not committed: its task was killed")

    def _check_legacy_jobs(self, job_id: str) -> None:
        """Refuse a write that this run may have published before it had a `job_id`."""
        for legacy_id in self._list_legacy_ids():
            if self._end_job(legacy_id) == "COMMITTED":
                raise InvalidInputError(
                    f"This run published job {legacy_id!r} with a release before "
                    f"0.4.0, so job {job_id!r} could count its rows twice. If "
                    f"{self.query.table} has them, mark the task as successful. "
                    "Otherwise publish them with 'stagewrite run'"
                )

    def _list_legacy_ids(self) -> list[str]:
        """Return the run's ids that belong to this task, or to one with its query."""
        attempt = self.attempt
        job_ids = self.client.list_job_ids(
            self.query.table, _format_prefix([attempt.dag_id])
        )
        matches = list(filter(None, map(_LEGACY_JOB_ID.fullmatch, job_ids)))
        if not matches:
            return []
        # A clear can move an item to any other map index.
        task_digests = {
            _compute_digest(attempt.get_key(map_index))
            for map_index in (None, *range(_MAP_INDEX_LIMIT))
        }
        run_suffix = re.compile(rf"-{_format_prefix([attempt.run_id])}(-\d+)?$")
        return [
            match.string
            for match in matches
            if match["digest"] in task_digests
            or (
                run_suffix.search(match["prefix"])
                and self.client.compare_job(self.query, match.string).has_same_options
            )
        ]
