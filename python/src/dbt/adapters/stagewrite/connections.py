"""The profile of a cluster, and the connection that runs statements on it."""

import threading
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from datetime import date, datetime
from decimal import Decimal
from typing import Any, Literal

import agate
import dateutil.parser
from dbt.adapters.base import BaseConnectionManager
from dbt.adapters.contracts.connection import AdapterResponse, Connection, Credentials
from dbt_common.clients.agate_helper import empty_table, table_from_data_flat
from dbt_common.exceptions import DbtDatabaseError
from dbt_common.invocation import get_invocation_id

import stagewrite
from stagewrite.responses import JobProgress

WAREHOUSE_DATABASE = "warehouse"
"""dbt's name for the cluster's warehouse. Any other database is a catalog."""

_MAXIMUM_ROW_LIMIT = 1_000_000

_PARSERS: dict[str, Callable[[str], Decimal | date | datetime]] = {
    "DECIMAL": Decimal,
    "DATE": date.fromisoformat,
    "TIMESTAMP": dateutil.parser.isoparse,
    "TIMESTAMP WITH TIME ZONE": dateutil.parser.isoparse,
}


@dataclass
class StagewriteCredentials(Credentials):
    """A target of `profiles.yml`. The defaults are those of `stagewrite.Client`."""

    database: str = WAREHOUSE_DATABASE
    schema: str = "default"
    coordinators: str | None = None
    token: str | None = None
    tls_ca: str | None = None
    time_zone: str | None = None
    inputs: dict[str, str] = field(default_factory=dict)
    csv_options: dict[str, list[str]] = field(default_factory=dict)
    json_options: dict[str, list[str]] = field(default_factory=dict)

    @property
    def type(self) -> str:
        return "stagewrite"

    @property
    def unique_field(self) -> str:
        return self.coordinators or ""

    def _connection_keys(self) -> tuple[str, ...]:
        return ("coordinators", "database", "schema", "time_zone")


class _SkippedWriteError(Exception):
    """Aborts a staged write, and the rest of its script."""


_should_skip_write: ContextVar[Callable[[JobProgress], bool]] = ContextVar(
    "should_skip_write", default=lambda _: False
)


class StagewriteConnectionManager(BaseConnectionManager):
    """Every statement commits by itself, so there are no transactions."""

    TYPE = "stagewrite"

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._cancelling_thread: threading.Thread | None = None
        """The caller of `cancel_open`, which still runs the on-run-end hooks."""

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        profile = connection.credentials
        connection.handle = stagewrite.Client(
            profile.coordinators, profile.token, tls_ca=profile.tls_ca
        )
        connection.state = "open"
        return connection

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except stagewrite.StagewriteError as error:
            raise DbtDatabaseError(str(error)) from error

    def begin(self) -> None:
        pass

    def commit(self) -> None:
        pass

    def cancel_open(self) -> list[str]:
        """Make the other threads abort their jobs and start no further statement."""
        self._cancelling_thread = threading.current_thread()
        with self.lock:
            return [
                connection.name
                for key, connection in self.thread_connections.items()
                if key != self.get_thread_identifier() and connection.state == "open"
            ]

    def get_job_progress(self, table_location: str, job_id: str) -> JobProgress:
        """Return the progress of any user's job; its phase is NOT_RUNNING if there is none."""
        with self.exception_handler(job_id):
            client: stagewrite.Client = self.get_thread_connection().handle
            return client.get_progress(table_location, job_id)

    @contextmanager
    def skip_writes(self, should_skip: Callable[[JobProgress], bool]) -> Iterator[None]:
        """Make `execute` abort this thread's staged writes for which `should_skip` holds."""
        token = _should_skip_write.set(should_skip)
        try:
            yield
        finally:
            _should_skip_write.reset(token)

    def execute(
        self,
        sql: str,
        auto_begin: bool = False,
        fetch: bool = False,
        limit: int | None = None,
    ) -> tuple[AdapterResponse, agate.Table]:
        # dbt sends this text before a hook that is configured with transaction=false.
        if sql.strip() == "commit;":
            return AdapterResponse(_message="OK"), empty_table()
        row_limit = limit if limit is not None and limit > 0 else None

        def check_write(job: JobProgress) -> None:
            if _should_skip_write.get()(job):
                raise _SkippedWriteError

        try:
            state = self.run_script(sql, row_limit=row_limit, on_staged=check_write)
        except _SkippedWriteError:
            return AdapterResponse(_message="skipped"), empty_table()
        if not fetch or state.result is None:
            return create_response(state), empty_table()
        if state.result.is_truncated and row_limit is None:
            raise DbtDatabaseError(f"The result has over {_MAXIMUM_ROW_LIMIT} rows")
        return create_response(state), _create_table(state.result)

    def run_script(
        self,
        sql: str,
        job_id: str | None = None,
        *,
        row_limit: int | None = None,
        incremental: Literal["AUTOMATIC"] | None = None,
        should_restart: bool = False,
        is_cancelable: bool = True,
        on_staged: Callable[[JobProgress], object] | None = None,
    ) -> stagewrite.StatementResult:
        """Run `sql`. Each write is staged first, so that a killed dbt publishes nothing.

        Args:
            job_id: The default is new, and names dbt's invocation.
            is_cancelable: False for a statement that must also run after `cancel_open`.
            on_staged: Raises to abort a write that is about to commit.
        """
        script_id = job_id or f"dbt-{get_invocation_id()}-{uuid.uuid4().hex}"

        is_commit_requested = False

        def is_cancelled() -> bool:
            return is_cancelable and self._cancelling_thread not in (
                None,
                threading.current_thread(),
            )

        def check_cancellation() -> None:
            if is_cancelled():
                raise DbtDatabaseError("The statement was cancelled")

        def track_job(state: stagewrite.StatementResult) -> None:
            if state.is_finished or not is_cancelled():
                return
            if state.job is not None:
                # The next poll returns the outcome, or repeats an abort that came too early.
                with suppress(stagewrite.StagewriteError):
                    client.abort_job(state.job.key.table, state.job.key.job_id)
            # A named script waits to abort its job, which would otherwise refuse other SQL.
            elif job_id is None and not is_commit_requested:
                check_cancellation()

        def approve_commit(job: JobProgress) -> None:
            nonlocal is_commit_requested
            if on_staged is not None:
                on_staged(job)
            check_cancellation()
            is_commit_requested = True

        check_cancellation()
        with self.exception_handler(sql):
            connection = self.get_thread_connection()
            profile = connection.credentials
            client: stagewrite.Client = connection.handle
            script = stagewrite.Script(
                sql=sql,
                inputs=profile.inputs,
                csv_options=profile.csv_options,
                json_options=profile.json_options,
                time_zone=profile.time_zone,
                row_limit=row_limit or _MAXIMUM_ROW_LIMIT,
                incremental=incremental,
            )
            return client.run_sql(
                script,
                script_id,
                should_restart=should_restart,
                on_progress=track_job,
                on_staged=approve_commit,
            )


def create_response(state: stagewrite.StatementResult) -> AdapterResponse:
    """Return what dbt prints and stores for a finished statement."""
    if state.job is None or state.job.result is None:
        return AdapterResponse(_message="OK")
    commit = state.job.result
    suffix = ", published earlier" if state.job.is_already_committed else ""
    return AdapterResponse(
        _message=f"version {commit.version}{suffix}",
        rows_affected=commit.row_count,
        query_id=commit.job_id,
    )


def _create_table(result: stagewrite.QueryResult) -> agate.Table:
    rows = [
        {
            column.name: _parse_value(column.type, row[column.name])
            for column in result.columns
        }
        for row in result.rows
    ]
    return table_from_data_flat(rows, [column.name for column in result.columns])


def _parse_value(type_sql: str, value: Any) -> Any:
    parser = None if type_sql.endswith("]") else _PARSERS.get(type_sql.split("(")[0])
    return value if value is None or parser is None else parser(value)
