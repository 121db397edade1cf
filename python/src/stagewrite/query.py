"""The options of a job, and their form in a request."""

from collections.abc import Mapping, Sequence
from datetime import timedelta
from typing import Any, Literal

from pydantic import BaseModel, ConfigDict
from pydantic.alias_generators import to_camel

WriteMode = Literal[
    "overwrite", "overwrite-partitions", "append", "upsert", "delete", "compact"
]


def list_locations(inputs: Mapping[str, str | Sequence[str]]) -> dict[str, list[str]]:
    """Return `inputs`, with a list of locations for every name."""
    return {
        name: [locations] if isinstance(locations, str) else list(locations)
        for name, locations in inputs.items()
    }


class Query(BaseModel):
    """What a job writes, and its limits. The defaults are those of `stagewrite run`."""

    model_config = ConfigDict(frozen=True, extra="forbid")

    table: str
    sql: str = ""
    inputs: Mapping[str, str | Sequence[str]] = {}
    mode: WriteMode = "overwrite"
    where: str | None = None
    keys: Sequence[str] | None = None
    partition_by: Sequence[str] | None = None
    is_unpartitioned: bool | None = None
    incremental: Literal["AUTOMATIC", "REQUIRED"] | None = None
    sort_by: str | None = None
    checks: Sequence[str] | None = None
    parameters: Mapping[str, str] | None = None
    properties: Mapping[str, str] | None = None
    input_versions: Mapping[str, str] | None = None
    csv_options: Mapping[str, Sequence[str]] | None = None
    json_options: Mapping[str, Sequence[str]] | None = None
    time_zone: str | None = None
    split_input: str | None = None
    batch_size_bytes: int | None = None
    target_file_size_bytes: int | None = None
    broadcast_limit_bytes: int | None = None
    priority: int = 0
    timeout: timedelta | None = None
    maximum_output_size_bytes: int | None = None
    requires_client: bool = False

    def list_input_locations(self) -> dict[str, list[str]]:
        """Return `inputs`, with a list of locations for every name."""
        return list_locations(self.inputs)

    def to_submission(self, job_id: str) -> dict[str, Any]:
        """Return the body of the operation `submit`."""
        options = self.model_dump(
            mode="json",
            exclude_none=True,
            exclude={
                "inputs",
                "priority",
                "timeout",
                "maximum_output_size_bytes",
                "requires_client",
            },
        )
        return {
            "query": {
                **{to_camel(name): value for name, value in options.items()},
                "jobId": job_id,
                "inputs": self.list_input_locations(),
                "mode": self.mode.upper().replace("-", "_"),
            },
            "priority": self.priority,
            "limits": {
                "timeoutMillis": None
                if self.timeout is None
                else self.timeout // timedelta(milliseconds=1),
                "maximumOutputSizeBytes": self.maximum_output_size_bytes,
                **({"requiresClient": True} if self.requires_client else {}),
            },
        }
