"""The client of a cluster's HTTP API."""

import itertools
import logging
import os
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing
from datetime import timedelta
from typing import Any

from stagewrite._progress import ProgressReporter
from stagewrite._transport import Transport
from stagewrite.errors import (
    CorruptDataError,
    OutdatedPlanError,
    StagewriteError,
    create_error,
)
from stagewrite.query import Query
from stagewrite.responses import (
    JobComparison,
    JobList,
    JobProfile,
    JobProgress,
    QueryExplanation,
    StatementResult,
    TableHistory,
    TableVersion,
)
from stagewrite.script import Script
from stagewrite.tables import Table

_LOGGER = logging.getLogger("stagewrite")
_PLANNING_TIMEOUT_SECONDS = 1800

_Submission = Mapping[str, Any]
"""The body of the operation `submit`."""


class Client:
    """Calls the active coordinator, and finds its successor after a failure.

    Thread-safe. Every method is safe to repeat with the same job id, and raises a
    `StagewriteError`.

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
        self._unfinished_submissions.pop((query.table, job_id), None)
        # Another thread may submit the same job, so this call polls its own submission.
        progresses = itertools.chain(
            self._submit_until_stored(submission),
            self._poll_repeatedly(query.table, job_id, submission),
        )
        return _await_end(
            query.table,
            job_id,
            progresses,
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
        """Open, resume or attach to a job, and return once it is stored.

        Raises the job's error if it has already failed.

        Args:
            job_id: Names one logical write for ever. It is published at most once.
            should_commit: False stages every batch, and leaves the job open.
            should_restart: Whether an open job is planned again on the current inputs.
        """
        submission = _create_submission(query, job_id, should_commit, should_restart)
        self._unfinished_submissions.pop((query.table, job_id), None)
        *_, progress = self._submit_until_stored(submission)
        if not progress.has_ended:
            self._unfinished_submissions[query.table, job_id] = submission
        return check_success(progress)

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
        progresses = self._poll_repeatedly(table, job_id, submission)
        return _await_end(table, job_id, progresses, show_progress, on_progress)

    def run_sql(
        self,
        script: str | Script,
        job_id: str | None = None,
        *,
        should_restart: bool = False,
        on_progress: Callable[[StatementResult], object] | None = None,
        on_staged: Callable[[JobProgress], object] | None = None,
    ) -> StatementResult:
        """Run statements in order, and return the last result or raise the first error.

        Args:
            job_id: Names the script for ever, so that repeating the call skips its
                finished statements. The default is a new id for each call.
            should_restart: Whether an open job of the script is planned again. Among
                several statements, one whose job was aborted before this call runs again.
            on_progress: Receives each state of each statement, including its result.
            on_staged: If it is given, each job stages its rows, and commits only after
                this function has returned. An exception from it aborts the job. A job
                whose view or input was replaced meanwhile is staged a second time.
        """
        job_id = uuid.uuid4().hex if job_id is None else job_id
        script = Script(sql=script) if isinstance(script, str) else script
        restart_options = (
            self._prepare_restart(script, job_id) if should_restart else {}
        )
        for statement_number in itertools.count(1):
            submission = {
                **script.to_submission(job_id),
                "statementNumber": statement_number,
                "shouldRestart": should_restart,
                **restart_options,
            }
            state = (
                self._await_statement(submission, on_progress)
                if on_staged is None
                else self._stage_and_commit(submission, on_progress, on_staged)
            )
            for warning in state.job.warnings if state.job else ():
                _LOGGER.warning("%s", warning)
            if state.is_last:
                break
        return state

    def _prepare_restart(self, script: Script, job_id: str) -> Mapping[str, object]:
        """Name the jobs that are aborted by now, so that a later abort stays final."""
        # The job of a single statement, such as dbt's, is never replaced.
        if ";" not in script.sql:
            return {}
        job_ids = self._transport.call_operation(
            "aborted-jobs",
            script.to_submission(job_id),
            JobList,
            job_id,
            _PLANNING_TIMEOUT_SECONDS,
        ).job_ids
        return {"replacedJobIds": job_ids} if job_ids else {}

    def _stage_and_commit(
        self,
        submission: Mapping[str, Any],
        on_progress: Callable[[StatementResult], object] | None,
        on_staged: Callable[[JobProgress], object],
        can_restart: bool = True,
    ) -> StatementResult:
        state = self._await_statement(
            {**submission, "shouldOnlyStage": True}, on_progress
        )
        if state.result is not None or state.explanation is not None:
            return state
        commit = {**submission, "shouldRestart": False}
        if state.job is not None and state.job.phase == "STAGED":
            # After a drop, the commit must not plan a job that on_staged has not seen.
            commit["isResumeOnly"] = True
            try:
                on_staged(state.job)
            except Exception:
                self.abort_job(state.job.key.table, state.job.key.job_id)
                raise
        try:
            return self._await_statement(commit, on_progress)
        except OutdatedPlanError:
            if not can_restart:
                raise
        return self._stage_and_commit(
            {**submission, "shouldRestart": True},
            on_progress,
            on_staged,
            can_restart=False,
        )

    def _await_statement(
        self,
        submission: Mapping[str, Any],
        on_progress: Callable[[StatementResult], object] | None,
    ) -> StatementResult:
        # Without an id, the coordinator would take this call for a poll of an abandoned one.
        operation = f"sql?submissionId={uuid.uuid4().hex}"
        while True:
            state = self._transport.call_operation(
                operation, submission, StatementResult, submission["script"]["jobId"]
            )
            if on_progress is not None:
                on_progress(state)
            if state.is_finished:
                return state

    def get_progress(self, table: str, job_id: str) -> JobProgress:
        """Return a job's progress, after waiting up to 250 ms for the job to end.

        It never starts or resumes a job.
        """
        key = {"table": table, "jobId": job_id}
        return self._call_job_operation("progress", key, job_id)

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

    def get_table(self, location: str) -> Table:
        """Return the operations that maintain a table. It sends no request."""
        return Table(self._transport, location)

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

    def _submit_until_stored(self, submission: _Submission) -> Iterator[JobProgress]:
        """Repeat `submit` during planning, when a failover would lose the job."""
        while True:
            progress = self._send_submission(submission)
            yield progress
            if progress.phase != "PLANNING":
                return

    def _poll_repeatedly(
        self, table: str, job_id: str, submission: _Submission | None
    ) -> Iterator[JobProgress]:
        """Yield the progress of a stored `submission`, or without one, of the job."""
        key = (table, job_id)
        while submission is None:
            yield self.get_progress(table, job_id)
        while True:
            progress = self._poll_submission(submission)
            if (
                progress.has_ended
                and self._unfinished_submissions.get(key) is submission
            ):
                self._unfinished_submissions.pop(key, None)
            yield progress

    def _send_submission(self, submission: _Submission) -> JobProgress:
        job_id = submission["query"]["jobId"]
        return self._call_job_operation("submit", submission, job_id)

    def _poll_submission(self, submission: _Submission) -> JobProgress:
        job_id = submission["query"]["jobId"]
        key = {
            "table": submission["query"]["table"],
            "jobId": job_id,
            "submissionId": submission["submissionId"],
        }
        progress = self._call_job_operation("progress", key, job_id)
        if progress.phase == "NOT_RUNNING":
            progress = self._send_submission({**submission, "isResumeOnly": True})
        if progress.phase == "STAGED" and submission["shouldCommit"]:
            raise StagewriteError(
                f"Job {job_id!r} has phase=STAGED, but a commit was requested. "
                "Repeat the submission"
            )
        return progress

    def _call_job_operation(
        self, operation: str, request: Mapping[str, object], job_id: str
    ) -> JobProgress:
        return self._transport.call_operation(operation, request, JobProgress, job_id)


def _await_end(
    table: str,
    job_id: str,
    progresses: Iterator[JobProgress],
    show_progress: bool | None,
    on_progress: Callable[[JobProgress], object] | None,
) -> JobProgress:
    try:
        with closing(ProgressReporter(job_id, show_progress)) as reporter:
            while True:
                progress = next(progresses)
                reporter.report_progress(progress)
                if on_progress is not None:
                    on_progress(progress)
                if progress.has_ended:
                    return check_success(progress)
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
    return {
        **query.to_submission(job_id),
        "shouldCommit": should_commit,
        "shouldRestart": should_restart,
        "submissionId": uuid.uuid4().hex,
    }


def check_success(progress: JobProgress) -> JobProgress:
    """Return `progress`, or raise its failure or the defect of its version."""
    if progress.failure is not None:
        failure = progress.failure
        raise create_error(failure.code, failure.message, failure.is_plan_outdated)
    result = progress.result
    if progress.phase == "COMMITTED" and result and result.defect is not None:
        raise CorruptDataError(
            f"Job {result.job_id!r} was published as version {result.version}, but "
            f"{result.defect}. Roll that version back before you write its rows again"
        )
    return progress
