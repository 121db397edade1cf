"""The operator for Apache Airflow 3."""

import re
import threading
from collections.abc import Mapping, Sequence
from typing import Any

from airflow.exceptions import AirflowFailException
from airflow.sdk import BaseHook, BaseOperator, Context
from jinja2 import meta, nodes
from pydantic import ValidationError

from stagewrite import scheduling
from stagewrite.client import Client
from stagewrite.errors import StagewriteError
from stagewrite.query import Query, WriteMode
from stagewrite.responses import JobKey

# The template variables whose values are the same for every map index of a run.
_RUN_VARIABLE = re.compile(
    r"(ds|ts|data_interval)(_\w+)?|logical_date|run_id|dag_run|var|macros"
)
# Keyed by task instance id and try number, because dag.test() runs all in one process.
_REPORTED_JOBS_BY_TRY: dict[tuple[str, int], list[JobKey]] = {}
# A task's channel to Airflow's supervisor hangs if two threads use it concurrently.
_SUPERVISOR_LOCK = threading.Lock()


class StagewriteOperator(BaseOperator):
    """Publishes a query as one table version, and returns its `CommitResult` as a dict.

    A retry attaches to the job of the previous try, or reports its outcome. A cleared
    task, and a retry whose inputs have changed, abort that job if it is unfinished, and
    start another on the current inputs.

    The arguments from `table` to `checks` are those of `Query`.

    Args:
        options: Any other arguments of `Query`.
        republish_on_clear: Whether a cleared task publishes again after a commit. The
            default is true unless the query appends, or reads its own table.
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
        republish_on_clear: bool | None = None,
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
        self.republish_on_clear = republish_on_clear
        self.conn_id = conn_id
        self._attempt: scheduling.TaskAttempt | None = None

    def execute(self, context: Context) -> dict[str, Any]:
        """Run the job. An error that is not retryable skips the remaining retries."""
        query = self._create_query()
        self._attempt = self._describe_attempt(context)
        try:
            progress = scheduling.publish_task(
                self._create_client(),
                query,
                self._attempt,
                self.republish_on_clear,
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

    def _describe_attempt(self, context: Context) -> scheduling.TaskAttempt:
        instance = context["ti"]
        is_mapped = instance.map_index is not None and instance.map_index >= 0
        # Another task, such as a @task function, may execute this operator.
        retry_count = getattr(context["task"], "retries", 0) or 0
        # max_tries starts as retries. Only a clear changes it, to try_number + retries.
        cleared_try_number = instance.max_tries - retry_count
        return scheduling.TaskAttempt(
            [instance.dag_id, instance.task_id, instance.run_id],
            generation=instance.max_tries,
            is_first_after_clear=0 < cleared_try_number == instance.try_number - 1,
            map_index=instance.map_index if is_mapped else None,
            is_first_try=instance.try_number == 1,
            has_common_sql=is_mapped and self._has_common_sql(context),
            removed_task_keys=[
                [instance.dag_id, task_id, instance.run_id]
                for task_id in self._list_removed_task_ids(context)
            ],
            reported_jobs=_REPORTED_JOBS_BY_TRY.setdefault(
                (str(instance.id), instance.try_number), []
            ),
        )

    def _has_common_sql(self, context: Context) -> bool:
        """Return True only if the DAG shows that `sql` is the same for every index."""
        definition = context["dag"].task_dict.get(self.task_id)
        if definition is None:
            return False
        # A task of a mapped task group has no partial_kwargs.
        template = getattr(definition, "partial_kwargs", vars(definition)).get("sql")
        if not isinstance(template, str):
            return False
        environment = self.get_template_env()
        source = template
        if environment.loader and template.endswith(tuple(self.template_ext)):
            source = environment.loader.get_source(environment, template)[0]
        tree = environment.parse(source)
        return (
            all(
                _RUN_VARIABLE.fullmatch(node.name) for node in tree.find_all(nodes.Name)
            )
            and not list(meta.find_referenced_templates(tree))
            # A subclass may have changed the attribute.
            and self.render_template(template, context, environment) == self.sql
        )

    def _list_removed_task_ids(self, context: Context) -> list[str]:
        """Return the ids of the run's tasks that the DAG no longer has."""
        instance = context["ti"]
        with _SUPERVISOR_LOCK:
            states = instance.get_task_states(
                instance.dag_id, run_ids=[instance.run_id]
            )
        task_ids: set[str] = set()
        for name, state in states.get(instance.run_id, {}).items():
            if state == "removed":
                # Airflow appends the map index, if any, to the task id.
                task_ids.update((name, re.sub(r"_\d+$", "", name)))
        return sorted(task_ids - set(context["dag"].task_dict))
