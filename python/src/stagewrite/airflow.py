"""The operator for Apache Airflow 3."""

import threading
from collections.abc import Mapping, Sequence
from typing import Any

from airflow.exceptions import AirflowFailException
from airflow.sdk import BaseHook, BaseOperator, Context
from pydantic import ValidationError

from stagewrite import scheduling
from stagewrite.client import Client
from stagewrite.errors import StagewriteError
from stagewrite.query import Query, WriteMode

# A task's channel to Airflow's supervisor hangs if two threads use it concurrently.
_SUPERVISOR_LOCK = threading.Lock()


class StagewriteOperator(BaseOperator):
    """Publishes a query as one table version, and returns its `CommitResult` as a dict.

    A retry or a cleared task finishes the job of the previous try if its options and
    inputs are the same. Otherwise it aborts that job and starts another.

    The arguments from `table` to `checks` are those of `Query`.

    Args:
        options: Any other arguments of `Query`.
        job_id: A template that names the written data, which is published only once.
            It is required if the query appends or reads its own table. Without it,
            every try publishes a version.
        conn_id: A connection with the token as its password, and `coordinators` and
            optionally `tls_ca` in its extra. The default is to use the environment
            variables of `Client`.
    """

    template_fields: Sequence[str] = (
        "table",
        "sql",
        "inputs",
        "where",
        "parameters",
        "checks",
        "options",
        "job_id",
    )
    template_ext: Sequence[str] = (".sql",)

    def __init__(
        self,
        *,
        table: str,
        sql: str = "",
        inputs: Mapping[str, str | Sequence[str]] | None = None,
        mode: WriteMode = "overwrite",
        where: str | None = None,
        parameters: Mapping[str, str] | None = None,
        checks: Sequence[str] | None = None,
        options: Mapping[str, Any] | None = None,
        job_id: str | None = None,
        conn_id: str | None = None,
        **kwargs: Any,
    ) -> None:
        super().__init__(**kwargs)
        self.table = table
        self.sql = sql
        self.inputs = inputs
        self.mode = mode
        self.where = where
        self.parameters = parameters
        self.checks = checks
        self.options = options
        self.job_id = job_id
        self.conn_id = conn_id
        self._attempt: scheduling.TaskAttempt | None = None

    def execute(self, context: Context) -> dict[str, Any]:
        """Run the job. An error that is not retryable skips the remaining retries."""
        query = self._create_query()
        self._attempt = _describe_attempt(context)
        try:
            progress = scheduling.publish_task(
                self._create_client(),
                query,
                self._attempt,
                # A DAG that renders native objects can give a number.
                None if self.job_id is None else str(self.job_id),
            )
        except StagewriteError as error:
            if error.is_retryable:
                raise
            raise AirflowFailException(f"{error.code}: {error}") from error
        finally:
            self._attempt = None
        if progress.result is None or progress.phase != "COMMITTED":
            raise AirflowFailException(
                f"Job {progress.key.job_id!r} is {progress.phase}. "
                "Clear this task to publish it again"
            )
        if progress.is_already_committed:
            self.log.warning(
                "This try wrote nothing: job %s had already published version %d",
                progress.key.job_id,
                progress.result.version,
            )
        return {
            **progress.result.model_dump(),
            "is_already_committed": progress.is_already_committed,
        }

    def on_kill(self) -> None:
        """Leave a staging job to a retry, and make `execute` abort a committing one."""
        if self._attempt is not None:
            self._attempt.kill_event.set()
        self.log.warning(
            "The job continues on the cluster, and only a retry publishes it. "
            "If its commit was already requested, it is aborted unless it has committed. "
            "To end it, run 'stagewrite job abort' with the table and job id above"
        )

    def _create_query(self) -> Query:
        try:
            return Query(
                table=self.table,
                sql=self.sql,
                inputs=self.inputs or {},
                mode=self.mode,
                where=self.where,
                parameters=self.parameters,
                checks=self.checks,
                **(self.options or {}),
            )
        except ValidationError as error:
            raise AirflowFailException(str(error)) from error

    def _create_client(self) -> Client:
        if self.conn_id is None:
            return Client()
        with _SUPERVISOR_LOCK:
            connection = BaseHook.get_connection(self.conn_id)
            extra = connection.extra_dejson
        return Client(
            extra.get("coordinators", ""),
            connection.password or "",
            tls_ca=extra.get("tls_ca"),
        )


def _describe_attempt(context: Context) -> scheduling.TaskAttempt:
    # Another task, such as a @task function, may execute the operator.
    instance = context["ti"]
    is_mapped = instance.map_index is not None and instance.map_index >= 0
    return scheduling.TaskAttempt(
        instance.dag_id,
        instance.task_id,
        instance.run_id,
        instance.map_index if is_mapped else None,
    )
