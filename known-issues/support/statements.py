"""Runs SQL scripts in a local warehouse."""

from typing import Any

from support.commands import Environment, Outcome, run_checked, run_command
from support.scenario import directory

WAREHOUSE = directory / "warehouse"


def run_sql(sql: str, *options: object) -> Outcome:
    return run_command("sql", "--warehouse", WAREHOUSE, "--sql", sql, *options)


def run_checked_sql(sql: str, *options: object) -> Any:
    """Return the JSON result of a setup script, which must succeed."""
    return run_checked("sql", "--warehouse", WAREHOUSE, "--sql", sql, *options)


def select_rows(sql: str, environment: Environment | None = None) -> list[list[Any]]:
    """Return the rows of one query. An environment names its own warehouse."""
    environment = environment or {"STAGEWRITE_WAREHOUSE": str(WAREHOUSE)}
    result = run_checked("sql", "--sql", sql, environment=environment)
    return [list(row.values()) for row in result["rows"]]
