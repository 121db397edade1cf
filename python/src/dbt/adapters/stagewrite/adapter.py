"""What dbt asks about relations, and what the materializations call."""

import copy
import hashlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.connection import AdapterResponse
from dbt.adapters.sql import SQLAdapter
from dbt_common.clients.agate_helper import table_from_data_flat
from dbt_common.exceptions import DbtRuntimeError

from dbt.adapters.stagewrite.column_types import is_lossless_conversion
from dbt.adapters.stagewrite.connections import (
    WAREHOUSE_DATABASE,
    StagewriteConnectionManager,
    create_response,
)
from stagewrite import JobUndoneError, StatementResult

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


@dataclass(frozen=True, eq=False, repr=False)
class StagewriteRelation(BaseRelation):
    """A table or view. One of the warehouse is named without a database."""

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
        return False

    @classmethod
    def quote(cls, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """A seed's fractions are decimals, because they are often prices."""
        scale = agate_table.aggregate(agate.MaxPrecision(col_idx))
        return f"DECIMAL(38, {scale})" if scale else "BIGINT"

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "BIGINT"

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
        """Check the new rows of a snapshot. A string has no maximum length to raise."""
        self.check_column_types(str(current), f"FROM {goal}")

    @available
    def check_column_types(self, table: str, sql: str) -> None:
        """Raise if writing the rows of `sql` to `table` could round or truncate a value."""
        table_types = {
            column.name.lower(): column.dtype
            for column in self._describe_columns(table)
        }
        for column in self.get_column_schema_from_query(sql):
            table_type = table_types.get(column.name.lower(), column.dtype)
            if not is_lossless_conversion(column.dtype, table_type):
                raise DbtRuntimeError(
                    f"The column {column.name} has the type {column.dtype}, whose values"
                    f" could change as {table_type}, its type in {table}. Cast it in the"
                    " model, or build the table again with a wider type"
                )

    @available
    def refresh_table(self, sql: str) -> AdapterResponse:
        """Run the CREATE OR REPLACE TABLE `sql` as an incremental refresh."""
        return create_response(
            self.connections.run_script(sql, incremental="AUTOMATIC")
        )

    @available
    def reads_own_table(self, sql: str) -> bool:
        """Plan the write `sql`, and return whether it reads the table that it writes."""
        return bool(self._explain_statement(sql).get("readsTable"))

    @available
    def render_without_full_refresh(self, context: dict[str, Any], code: str) -> str:
        """Render `code` in a model's `context` as a run without --full-refresh would."""
        original_flags = context["flags"]
        context["flags"] = copy.copy(original_flags)
        context["flags"].FULL_REFRESH = False
        try:
            return str(context["render"](code))
        finally:
            context["flags"] = original_flags

    @available
    def append_once(self, sql: str, job_id: str, build_id: str) -> AdapterResponse:
        """Run `sql` once for `job_id` and `build_id`, and again after each rollback."""
        # The id refuses any other text, so invalid SQL must fail before it is recorded.
        self._explain_statement(sql)
        while (state := self._run_once(sql, job_id, build_id)) is None:
            build_id += " again"
        return create_response(state)

    @available
    def mark_build(self, sql: str, build_id: str) -> bool:
        """Run `sql` once for `build_id`. Return False if a rollback has undone it."""
        return self._run_once(sql, "dbt-build-mark", build_id) is not None

    def _run_once(self, sql: str, job_id: str, build_id: str) -> StatementResult | None:
        """Return None if `sql` was published earlier, and has been undone."""
        digest = hashlib.sha256(build_id.encode()).hexdigest()[:16]
        try:
            state: StatementResult = self.connections.run_script(
                sql, f"{job_id}-{digest}", should_restart=True
            )
        except DbtRuntimeError as error:
            if isinstance(error.__cause__, JobUndoneError):
                return None
            raise
        return state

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

    def _describe_columns(self, subject: str) -> list[Column]:
        return [
            Column(row["column_name"], row["column_type"])
            for row in self._select_rows(f"DESCRIBE {subject}")
        ]

    def _select_rows(self, sql: str) -> list[dict[str, Any]]:
        rows: list[dict[str, Any]] = self.connections.run_script(sql).result.rows
        return rows
