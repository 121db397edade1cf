"""The client of a cluster's HTTP API."""

import logging
import os
import uuid
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from datetime import timedelta
from typing import Any

from stagewrite._progress import ProgressReporter
from stagewrite._transport import Transport
from stagewrite.errors import InvalidInputError, StagewriteError, create_error
from stagewrite.query import Query
from stagewrite.responses import (
    JobComparison,
    JobList,
    JobProfile,
    JobProgress,
    QueryExplanation,
    TableHistory,
    TableVersion,
)

_LOGGER = logging.getLogger("stagewrite")
_PLANNING_TIMEOUT_SECONDS = 1800


@dataclass
class _Submission:
    """The body of a `submit`, and whether a response has shown its job to be stored."""

    body: Mapping[str, Any]
    is_stored: bool = False
    superseded_submission: "_Submission | None" = None

    @property
    def job_key(self) -> tuple[str, str]:
        query = self.body["query"]
        return query["table"], query["jobId"]


class Client:
    """Calls the active coordinator, and finds its successor after a failure.

    Thread-safe. Every method is safe to repeat, and raises a `StagewriteError`.

    Args:
        coordinators: URLs, as a sequence or separated by commas.
            The default is `STAGEWRITE_COORDINATORS`.
        token: The default is `STAGEWRITE_TOKEN`.
        tls_ca: A PEM file of trusted certificates. The default is
            `STAGEWRITE_TLS_CA`, or else the system's certificates.
        failover_timeout: How long a request is retried while no coordinator is
            active. It is at most 10 s until any coordinator has answered.
    """

    def __init__(
        self,
        coordinators: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        tls_ca: str | os.PathLike[str] | None = None,
        failover_timeout: timedelta = timedelta(minutes=15),
    ) -> None:
        if coordinators is None:
            coordinators = os.environ.get("STAGEWRITE_COORDINATORS", "")
        self._transport = Transport(
            coordinators.split(",") if isinstance(coordinators, str) else coordinators,
            os.environ.get("STAGEWRITE_TOKEN", "") if token is None else token,
            os.fspath(tls_ca or os.environ.get("STAGEWRITE_TLS_CA", "")) or None,
            failover_timeout,
        )
        self._unfinished_submissions: dict[tuple[str, str], _Submission] = {}

    def run_job(
        self,
        query: Query,
        job_id: str,
        *,
        should_commit: bool = True,
        should_restart: bool = False,
        show_progress: bool | None = None,
        on_progress: Callable[[JobProgress], object] | None = None,
    ) -> JobProgress:
        """Submit a job and follow it, as `submit_job` and `follow_job` do."""
        submission = _create_submission(query, job_id, should_commit, should_restart)
        # Another thread may submit the same job, so this call polls its own submission.
        return self._await_end(
            query.table,
            _check_success(self._start_submission(submission)),
            lambda: self._poll_submission(submission),
            show_progress,
            on_progress,
        )

    def submit_job(
        self,
        query: Query,
        job_id: str,
        *,
        should_commit: bool = True,
        should_restart: bool = False,
    ) -> JobProgress:
        """Open, resume or attach to a job, and return without waiting for its end.

        Raises the job's error if it has already failed.

        Args:
            job_id: Names one logical write for ever. It is published at most once.
            should_commit: False stages every batch, and leaves the job open.
            should_restart: Whether an open job is planned again on the current inputs.
        """
        submission = _create_submission(query, job_id, should_commit, should_restart)
        progress = self._start_submission(submission)
        if not progress.has_ended:
            self._unfinished_submissions[query.table, job_id] = submission
        return _check_success(progress)

    def follow_job(
        self,
        table: str,
        job_id: str,
        *,
        show_progress: bool | None = None,
        on_progress: Callable[[JobProgress], object] | None = None,
    ) -> JobProgress:
        """Wait until a job ends, and return its final progress or raise its error.

        Args:
            show_progress: Whether to draw a progress bar on standard error.
                The default is to draw it on a terminal or in a notebook.
            on_progress: Receives each progress, about four times a second.
        """
        submission = self._unfinished_submissions.get((table, job_id))
        return self._await_end(
            table,
            self._poll_job(table, job_id, submission),
            lambda: self._poll_job(table, job_id, submission),
            show_progress,
            on_progress,
        )

    def get_progress(self, table: str, job_id: str) -> JobProgress:
        """Return a job's progress, after waiting up to 250 ms for the job to end.

        After `submit_job`, it describes that submission until it has reported its end,
        and sends it again if a failover has lost it. A later `submit_job`, `run_job` or
        `abort_job` of the job supersedes that submission.
        """
        submission = self._unfinished_submissions.get((table, job_id))
        return self._poll_job(table, job_id, submission)

    def abort_job(self, table: str, job_id: str) -> JobProgress:
        """Abort a job, and return its outcome: it has a `result` if it had committed."""
        self._unfinished_submissions.pop((table, job_id), None)
        key = {"table": table, "jobId": job_id}
        return self._call_job_operation("abort", key, job_id)

    def get_profile(self, table: str, job_id: str) -> JobProfile:
        """Return the profile of a running or stopped job."""
        key = {"table": table, "jobId": job_id}
        return self._transport.call_operation("profile", key, JobProfile)

    def get_history(self, table: str) -> list[TableVersion]:
        """Return a table's retained versions, newest first; none if it is missing."""
        request = {"table": table}
        return self._transport.call_operation("history", request, TableHistory).versions

    def compare_job(self, query: Query, job_id: str) -> JobComparison:
        """Compare `query` and its current inputs with the stored job `job_id`."""
        return self._transport.call_operation(
            "compare",
            query.to_submission(job_id)["query"],
            JobComparison,
            processing_timeout_seconds=_PLANNING_TIMEOUT_SECONDS,
        )

    def list_job_ids(self, table: str, job_id_prefix: str = "") -> list[str]:
        """Return the ids of a table's stored jobs that start with `job_id_prefix`."""
        return self._transport.call_operation(
            "jobs",
            {"table": table, "jobIdPrefix": job_id_prefix},
            JobList,
            processing_timeout_seconds=_PLANNING_TIMEOUT_SECONDS,
        ).job_ids

    def reads_own_table(self, query: Query) -> bool:
        """Plan `query`, and return whether an input is its table, under any name."""
        return self._transport.call_operation(
            "explain",
            query.to_submission("explanation")["query"],
            QueryExplanation,
            processing_timeout_seconds=_PLANNING_TIMEOUT_SECONDS,
        ).reads_table

    def _poll_job(
        self, table: str, job_id: str, submission: _Submission | None
    ) -> JobProgress:
        if submission is None:
            key = {"table": table, "jobId": job_id}
            return self._call_job_operation("progress", key, job_id)
        progress = self._poll_submission(submission)
        if (
            progress.has_ended
            and self._unfinished_submissions.get((table, job_id)) is submission
        ):
            self._unfinished_submissions.pop((table, job_id), None)
        return progress

    def _start_submission(self, submission: _Submission) -> JobProgress:
        """Send `submission`. Unless refused, it supersedes its job's earlier one."""
        submission.superseded_submission = self._unfinished_submissions.pop(
            submission.job_key, None
        )
        try:
            return self._send_submission(submission)
        except InvalidInputError:
            self._restore_superseded_submission(submission)
            raise

    def _restore_superseded_submission(self, refused: _Submission) -> None:
        earlier = refused.superseded_submission
        current = self._unfinished_submissions.get(refused.job_key, refused)
        if earlier is not None and current is refused:
            self._unfinished_submissions[refused.job_key] = earlier

    def _record_progress(self, submission: _Submission, progress: JobProgress) -> None:
        submission.is_stored |= progress.phase in ("RUNNING", "COMMITTING")
        # After a failover, a refusal does not show that the first request had no effect.
        if submission.is_stored or progress.stages or progress.phase == "NOT_RUNNING":
            submission.superseded_submission = None
        elif (
            progress.failure is not None
            and progress.failure.code == InvalidInputError.code
        ):
            self._restore_superseded_submission(submission)

    def _send_submission(self, submission: _Submission) -> JobProgress:
        job_id = submission.body["query"]["jobId"]
        progress = self._call_job_operation("submit", submission.body, job_id)
        self._record_progress(submission, progress)
        return progress

    def _poll_submission(self, submission: _Submission) -> JobProgress:
        job_id = submission.body["query"]["jobId"]
        key = {
            "table": submission.body["query"]["table"],
            "jobId": job_id,
            "submissionId": submission.body["submissionId"],
        }
        progress = self._call_job_operation("progress", key, job_id)
        self._record_progress(submission, progress)
        if progress.phase == "NOT_RUNNING" and not self._is_job_deleted(submission):
            progress = self._send_submission(submission)
        if progress.phase == "STAGED" and submission.body["shouldCommit"]:
            raise StagewriteError(
                f"Job {job_id!r} has phase=STAGED, but a commit was requested. "
                "Repeat the submission"
            )
        return progress

    def _is_job_deleted(self, submission: _Submission) -> bool:
        """Return whether sending `submission` again would recreate a dropped table."""
        if not submission.is_stored:
            return False
        query = submission.body["query"]
        # No job has these options, so the comparison lists no input.
        probe = Query(table=query["table"])
        return self.compare_job(probe, query["jobId"]).status is None

    def _call_job_operation(
        self, operation: str, request: Mapping[str, object], job_id: str
    ) -> JobProgress:
        return self._transport.call_operation(operation, request, JobProgress, job_id)

    def _await_end(
        self,
        table: str,
        progress: JobProgress,
        poll_progress: Callable[[], JobProgress],
        show_progress: bool | None,
        on_progress: Callable[[JobProgress], object] | None,
    ) -> JobProgress:
        job_id = progress.key.job_id
        try:
            with closing(ProgressReporter(job_id, show_progress)) as reporter:
                while True:
                    reporter.report_progress(progress)
                    if on_progress is not None:
                        on_progress(progress)
                    if progress.has_ended:
                        return _check_success(progress)
                    progress = poll_progress()
        except KeyboardInterrupt:
            _LOGGER.warning(
                "The job continues on the cluster. To end it, call abort_job(%r, %r)",
                table,
                job_id,
            )
            raise


def _create_submission(
    query: Query, job_id: str, should_commit: bool, should_restart: bool
) -> _Submission:
    return _Submission(
        {
            **query.to_submission(job_id),
            "shouldCommit": should_commit,
            "shouldRestart": should_restart,
            "submissionId": uuid.uuid4().hex,
        }
    )


def _check_success(progress: JobProgress) -> JobProgress:
    if progress.failure is not None:
        raise create_error(progress.failure.code, progress.failure.message)
    return progress
