"""A script of SQL statements, and its form in a request."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal

from pydantic import BaseModel, ConfigDict
from pydantic.alias_generators import to_camel

from stagewrite.query import list_locations


class Script(BaseModel):
    """Statements and their options. The defaults are those of `stagewrite sql`."""

    model_config = ConfigDict(frozen=True, extra="forbid")

    sql: str
    inputs: Mapping[str, str | Sequence[str]] = {}
    parameters: Mapping[str, str] | None = None
    csv_options: Mapping[str, Sequence[str]] | None = None
    json_options: Mapping[str, Sequence[str]] | None = None
    time_zone: str | None = None
    row_limit: int | None = None
    incremental: Literal["AUTOMATIC", "REQUIRED"] | None = None
    priority: int = 0

    def to_submission(self, job_id: str) -> dict[str, Any]:
        """Return the body of the operation `sql`."""
        options = self.model_dump(
            mode="json", exclude_none=True, exclude={"incremental", "priority"}
        )
        return {
            "script": {
                **{to_camel(name): value for name, value in options.items()},
                "jobId": job_id,
                "inputs": list_locations(self.inputs),
            },
            "incremental": self.incremental,
            "priority": self.priority,
        }
