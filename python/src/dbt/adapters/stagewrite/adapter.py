"""What dbt asks about relations, and what the materializations call."""

import copy
import hashlib
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.connection import AdapterResponse
from dbt.adapters.sql import SQLAdapter
from dbt_common.clients.agate_helper import table_from_data_flat
from dbt_common.exceptions import DbtRuntimeError

from dbt.adapters.stagewrite.column_types import is_lossless_conversion, is_promotion
from dbt.adapters.stagewrite.connections import (
    WAREHOUSE_DATABASE,
    StagewriteConnectionManager,
    create_response,
)
from stagewrite import InvalidInputError, JobProgress, JobUndoneError, StatementResult

_CATALOG_COLUMNS = [
    "table_database",
    "table_schema",
    "table_name",
    "table_type",
    "table_comment",
    "table_owner",
    "column_name",
    "column_index",
    "column_type",
    "column_comment",
]


def _format_script_id(job_id: str, scope: str) -> str:
    return f"{job_id}-{hashlib.sha256(scope.encode()).hexdigest()[:16]}"


def _generate_script_ids(job_id: str, scope: str) -> Iterator[str]:
    """Each id replaces the one before it, once that is discarded."""
    for count in itertools.count():
        yield _format_script_id(job_id, scope + " again" * count)


def _is_discarded(job: JobProgress) -> bool:
    return job.phase == "ROLLED_BACK" or (
        job.failure is not None and job.failure.code == "JOB_ABORTED"
    )


def _is_other_script(error: DbtRuntimeError) -> bool:
    return "belongs to a script with other text" in str(error.__cause__)


@dataclass(frozen=True, eq=False, repr=False)
class StagewriteRelation(BaseRelation):
    """A table or view. One of the warehouse is named without a database."""

    require_alias: bool = False

    def render(self) -> str:
        catalog = None if self.database == WAREHOUSE_DATABASE else self.database
        parts = (catalog, self.schema, self.identifier)
        return ".".join(StagewriteAdapter.quote(part) for part in parts if part)


class StagewriteAdapter(SQLAdapter):
    """The adapter of the type `stagewrite`."""

    ConnectionManager = StagewriteConnectionManager
    Relation = StagewriteRelation

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def is_cancelable(cls) -> bool:
        return True

    @classmethod
    def quote(cls, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """A seed's fractions are decimals, because they are often prices."""
        values = agate_table.columns[col_idx].values_without_nulls()
        # The trailing zeros of 1.50 count: the next edit of that price can be 1.55.
        scale = max((-value.as_tuple().exponent for value in values), default=0)
        if scale > 0:
            # A printed float such as 5.551115123125783e-17 must leave digits for sums.
            integer_digit_count = max(1, *(value.adjusted() + 1 for value in values))
            return f"DECIMAL(38, {min(scale, max(18, 28 - integer_digit_count))})"
        return cls.convert_integer_type(agate_table, col_idx)

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        values = agate_table.columns[col_idx].values_without_nulls()
        fits_bigint = all(-(2**63) <= value < 2**63 for value in values)
        return "BIGINT" if fits_bigint else "DECIMAL(38, 0)"

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        values = agate_table.columns[col_idx].values_without_nulls()
        return "TIMESTAMPTZ" if any(value.tzinfo for value in values) else "TIMESTAMP"

    def list_schemas(self, database: str) -> list[str]:
        return [row["name"] for row in self._select_rows("SHOW SCHEMAS")]

    def create_schema(self, relation: BaseRelation) -> None:
        """A namespace exists while it has a table."""

    def list_relations_without_caching(
        self, schema_relation: BaseRelation
    ) -> list[BaseRelation]:
        rows = self._select_rows(
            f"SHOW TABLES FROM {schema_relation.without_identifier()}"
        )
        return [
            self.Relation.create(
                schema_relation.database,
                schema_relation.schema,
                row["name"],
                type=row["type"].lower(),
            )
            for row in rows
        ]

    @available.parse_list
    def get_columns_in_relation(self, relation: BaseRelation) -> list[Column]:
        return self._describe_columns(str(relation))

    @available.parse_list
    def get_column_schema_from_query(self, sql: str) -> list[Column]:
        return self._describe_columns(f"FROM ({sql}\n)")

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        """A string has no maximum length to raise, so this only checks the types."""
        self.check_column_types(str(current), f"FROM {goal}")

    @available
    def check_column_types(
        self, table: str, sql: str, should_widen: bool = False
    ) -> None:
        """Raise if writing the rows of `sql` to `table` could round or truncate a value.

        Args:
            should_widen: Whether a column takes the wider type of `sql`, if Iceberg allows it.
        """
        table_types = {
            column.name.lower(): column.dtype
            for column in self._describe_columns(table)
        }
        promoted_columns = []
        for column in self.get_column_schema_from_query(sql):
            table_type = table_types.get(column.name.lower(), column.dtype)
            if should_widen and is_promotion(table_type, column.dtype):
                promoted_columns.append(column)
            elif not is_lossless_conversion(column.dtype, table_type):
                raise DbtRuntimeError(
                    f"The column {column.name} has the type {column.dtype}, whose values"
                    f" could change as {table_type}, its type in {table}. Cast it in the"
                    " model, or build the table again with a wider type"
                )
        for column in promoted_columns:
            self.connections.run_script(
                f"ALTER TABLE {table} ALTER {self.quote(column.name)} TYPE {column.dtype}"
            )

    @available
    def list_retyped_columns(self, table: str, sql: str) -> list[str]:
        """Return the columns of `sql` that a new table would store unlike `table`."""
        table_types = self._list_stored_types(table, f"FROM {table}")
        return [
            name
            for name, stored_type in self._list_stored_types(table, sql).items()
            if table_types.get(name, stored_type) != stored_type
        ]

    def _list_stored_types(self, table: str, sql: str) -> dict[str, str]:
        """Return the Iceberg types by name, without field ids and nullability."""
        return {
            column["name"].lower(): re.sub(
                r"\b\d+: |optional |required ", "", column["type"].lower()
            )
            for column in self._explain_overwrite(table, sql)["schema"]
        }

    @available
    def publish_rows(self, sql: str, is_refresh: bool) -> AdapterResponse:
        """Run `sql`. With `is_refresh`, a CREATE OR REPLACE TABLE is incremental."""
        return create_response(
            self.connections.run_script(
                sql, incremental="AUTOMATIC" if is_refresh else None
            )
        )

    @available
    def replace_view(
        self, view: str, query: str, sql: str, is_refresh: bool
    ) -> AdapterResponse:
        """Run `sql`, which creates a table of `query` under the name of `view`.

        A table can neither have a view's name nor be renamed, so the view is dropped
        first, and is restored if `sql` fails.
        """
        self._explain_statement(f"FROM ({query}\n)")
        definition = self._read_definition(f"VIEW {view}")
        self.connections.run_script(f"DROP VIEW {view}", is_cancelable=False)
        try:
            response: AdapterResponse = self.publish_rows(sql, is_refresh)
        except DbtRuntimeError:
            # This is refused if the table was published after all.
            with suppress(DbtRuntimeError):
                self.connections.run_script(definition, is_cancelable=False)
            raise
        return response

    @available
    def replace_table(self, table: str, sql: str) -> AdapterResponse:
        """Drop `table`, and run `sql`, which creates a view, even if dbt is cancelled."""
        self.connections.run_script(
            f"DROP TABLE IF EXISTS {table}", is_cancelable=False
        )
        return create_response(self.connections.run_script(sql, is_cancelable=False))

    @available
    def reads_own_table(self, table: str, sql: str) -> bool:
        """Plan the query `sql`, and return whether it reads `table`."""
        # A table cannot store every type of a query, such as INTERVAL.
        items = ", ".join(
            f"{self.quote(column.name)}::VARCHAR AS column_{index}"
            for index, column in enumerate(self.get_column_schema_from_query(sql))
        )
        plan = self._explain_overwrite(table, f"SELECT {items} FROM ({sql}\n)")
        return bool(plan.get("readsTable"))

    def _explain_overwrite(self, table: str, sql: str) -> dict[str, Any]:
        return self._explain_statement(
            f"CREATE OR REPLACE TABLE {table} PARTITIONED BY () AS {sql}"
        )

    @available
    def render_without_full_refresh(self, context: dict[str, Any], code: str) -> str:
        """Render `code` in a model's `context` as a run without --full-refresh would."""
        originals = {name: context[name] for name in ("flags", "invocation_args_dict")}
        context.update({name: copy.copy(value) for name, value in originals.items()})
        context["flags"].FULL_REFRESH = False
        context["invocation_args_dict"]["full_refresh"] = False
        try:
            return str(context["render"](code))
        finally:
            context.update(originals)

    @available
    def has_ancestor_with_full_refresh(
        self, nodes: Mapping[str, Any], node_id: str
    ) -> bool:
        """Return whether a model on which `node_id` depends tests for a full refresh."""
        ancestor_ids: set[str] = set()
        pending_ids = [node_id]
        while pending_ids:
            parent_ids = nodes[pending_ids.pop()]["depends_on"].get("nodes", [])
            new_ids = (set(parent_ids) & nodes.keys()) - ancestor_ids
            ancestor_ids |= new_ids
            pending_ids += new_ids
        pattern = self._compile_full_refresh_pattern()
        return any(pattern.search(nodes[key]["raw_code"]) for key in ancestor_ids)

    def _compile_full_refresh_pattern(self) -> re.Pattern[str]:
        """Match a test for a full refresh, or the name of a macro that leads to one.

        dbt's own dependencies omit a macro that a model calls only under `execute`.
        """
        # Every incremental model calls the built-in is_incremental, which has that test.
        macros = [
            macro
            for macro in self.get_macro_resolver().macros.values()
            if macro.package_name not in ("dbt", "dbt_stagewrite")
        ]
        names = {"should_full_refresh"}
        while True:
            pattern = re.compile(
                r"(\.|flags\W+)FULL_REFRESH|invocation_args_dict\W+(get\W+)?full_refresh"
                rf"|\b({'|'.join(names)})\b"
            )
            caller_names = {
                name
                for macro in macros
                if pattern.search(macro.macro_sql)
                # adapter.dispatch("f") calls default__f or stagewrite__f.
                for name in (
                    macro.name,
                    re.sub("^(default|stagewrite)__", "", macro.name),
                )
            }
            if caller_names <= names:
                return pattern
            names |= caller_names

    @available
    def parse_build_id(self, definition: str) -> str:
        """Return the build id in the output of SHOW CREATE TABLE, or an empty string."""
        return "".join(re.findall("'dbt[.]build-id' = '([^']*)'", definition))

    @available
    def is_build_job(self, definition: str, job_id: str) -> bool:
        """Return whether the output of SHOW CREATE TABLE names `job_id` for its build."""
        literal = re.escape(job_id.replace("'", "''"))
        return bool(re.search(f"'dbt[.]build-job-id' = '{literal}'(?!')", definition))

    @available
    def append_once(
        self, sql: str, job_id: str, table: str, build_id: str
    ) -> AdapterResponse:
        """Run `sql` once for `job_id` and `build_id`, and again after a rollback or abort."""

        def check_build(consequence: str) -> None:
            definition = self._read_definition(f"TABLE {table}")
            if self.parse_build_id(definition) != build_id:
                raise DbtRuntimeError(
                    f"{table} was built again during the append of job_id={job_id}. {consequence}"
                )

        # The id refuses any other text, so invalid SQL must fail before it is recorded.
        location = self._explain_statement(sql)["table"]
        script_ids = _generate_script_ids(job_id, table + build_id)
        state = None
        while state is None:
            state = self._run_once(
                sql,
                location,
                next(script_ids),
                lambda _: check_build("Nothing was appended; repeat the model"),
            )
        response = create_response(state)
        check_build(f"If its rows ({response}) follow that build, roll them back")
        return response

    @available
    def run_before_append(
        self, run_hooks: Callable[[], object], job_id: str, table: str
    ) -> None:
        """Call `run_hooks`, without its writes to `table` once `job_id` is published.

        Such a write can delete the rows of `job_id`, which are not appended again.
        """
        location = self._locate_table(table)

        def should_skip(write: JobProgress) -> bool:
            if write.key.table != location:
                return False
            try:
                definition = self._read_definition(f"TABLE {table}")
            except DbtRuntimeError as error:
                # A hook has dropped the table, and with it every published id.
                if isinstance(error.__cause__, InvalidInputError):
                    return False
                raise
            build_id = self.parse_build_id(definition)
            return bool(
                self.is_build_job(definition, job_id)
                or self.is_append_published(job_id, table, build_id)
            )

        with self.connections.skip_writes(should_skip):
            run_hooks()

    @available
    def is_append_published(self, job_id: str, table: str, build_id: str) -> bool:
        """Return whether `append_once` has begun a commit of `job_id` that is not undone."""
        location = self._locate_table(table)
        script_ids = _generate_script_ids(job_id, table + build_id)
        while True:
            script_id = next(script_ids)
            job = self._get_script_job(location, script_id)
            if job.phase in ("COMMITTING", "COMMITTED"):
                return True
            # After a restore, only the script's record shows that an id was used.
            if not _is_discarded(job) and not self._has_script_record(script_id):
                return False

    def _has_script_record(self, script_id: str) -> bool:
        """Run a query under `script_id`, which records nothing, but a record refuses."""
        try:
            self.connections.run_script("SELECT 1", script_id)
        except DbtRuntimeError as error:
            if _is_other_script(error):
                return True
            raise
        return False

    def _locate_table(self, table: str) -> str:
        return str(self._explain_statement(f"TRUNCATE {table}")["table"])

    @available
    def try_append_once(
        self, sql: str, job_id: str, table: str, build_id: str
    ) -> AdapterResponse | None:
        """Do `append_once`, but return None if `job_id` has run with other SQL."""
        try:
            return self.append_once(sql, job_id, table, build_id)
        except DbtRuntimeError as error:
            if _is_other_script(error):
                return None
            raise

    @available
    def mark_build(self, sql: str, build_id: str) -> bool:
        """Run `sql` once for `build_id`. Return False if it was undone or aborted."""
        location = self._explain_statement(sql)["table"]
        script_id = _format_script_id("dbt-build-mark", build_id)
        return self._run_once(sql, location, script_id, is_cancelable=False) is not None

    @available
    def confirm_build_mark(self, sql: str, build_id: str) -> bool:
        """Do `mark_build`, but only read a published mark, which may be another user's."""
        job = self._get_script_job(
            self._explain_statement(sql)["table"],
            _format_script_id("dbt-build-mark", build_id),
        )
        return job.phase == "COMMITTED" or bool(self.mark_build(sql, build_id))

    def _run_once(
        self,
        sql: str,
        table_location: str,
        script_id: str,
        on_staged: Callable[[JobProgress], None] | None = None,
        is_cancelable: bool = True,
    ) -> StatementResult | None:
        """Return None if the job of an earlier run of `sql` was undone or aborted."""
        # Such a script id would refuse corrected SQL, and another user.
        if _is_discarded(self._get_script_job(table_location, script_id)):
            return None
        try:
            state: StatementResult = self.connections.run_script(
                sql,
                script_id,
                should_restart=True,
                is_cancelable=is_cancelable,
                on_staged=on_staged,
            )
        except DbtRuntimeError as error:
            if isinstance(error.__cause__, JobUndoneError):
                return None
            raise
        return state

    def _get_script_job(self, table_location: str, script_id: str) -> JobProgress:
        """Return the job of a script's first statement."""
        job: JobProgress = self.connections.get_job_progress(
            table_location, f"{script_id}-1"
        )
        return job

    def _explain_statement(self, sql: str) -> dict[str, Any]:
        plan: dict[str, Any] = self.connections.run_script(f"EXPLAIN {sql}").explanation
        return plan

    def _get_one_catalog(
        self, information_schema: Any, schemas: Iterable[str], used_schemas: Any
    ) -> agate.Table:
        database = information_schema.database
        listed_schemas = schemas if database == WAREHOUSE_DATABASE else []
        rows = [
            (
                database,
                schema,
                relation.identifier,
                relation.type.upper(),
                None,
                None,
                column["column_name"],
                index,
                column["column_type"],
                column["extra"],
            )
            for schema in listed_schemas
            for relation in self.list_relations_without_caching(
                self.Relation.create(database, schema)
            )
            for index, column in enumerate(self._select_rows(f"DESCRIBE {relation}"), 1)
        ]
        table = table_from_data_flat(
            [dict(zip(_CATALOG_COLUMNS, row, strict=True)) for row in rows],
            _CATALOG_COLUMNS,
        )
        return self._catalog_filter_table(table, used_schemas)

    def _read_definition(self, subject: str) -> str:
        ((definition,),) = (
            row.values() for row in self._select_rows(f"SHOW CREATE {subject}")
        )
        return str(definition)

    def _describe_columns(self, subject: str) -> list[Column]:
        return [
            Column(row["column_name"], row["column_type"])
            for row in self._select_rows(f"DESCRIBE {subject}")
        ]

    def _select_rows(self, sql: str) -> list[dict[str, Any]]:
        rows: list[dict[str, Any]] = self.connections.run_script(sql).result.rows
        return rows
