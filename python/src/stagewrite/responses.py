"""The responses of the HTTP API. Properties that a later release adds are ignored."""

from typing import Any, Literal

from pydantic import BaseModel, ConfigDict
from pydantic.alias_generators import to_camel

Phase = Literal[
    "PLANNING",
    "RUNNING",
    "COMMITTING",
    "COMMITTED",
    "ROLLED_BACK",
    "STAGED",
    "FAILED",
    "NOT_RUNNING",
]


class _Response(BaseModel):
    model_config = ConfigDict(
        frozen=True, alias_generator=to_camel, populate_by_name=True
    )


class Failure(_Response):
    """Why a job or a request failed."""

    code: str
    message: str
    is_plan_outdated: bool = False


class JobKey(_Response):
    """Identifies a job across tables."""

    table: str
    job_id: str


class RefreshReport(_Response):
    """How an incremental job computes its version, and why."""

    method: Literal["FULL", "INCREMENTAL", "UNCHANGED"]
    reason: str


class CommitResult(_Response):
    """A published version, and the rows and files that its job added.

    `defect` says how another engine damaged the version during a catalog's commit.
    """

    job_id: str
    version: int
    row_count: int
    file_count: int
    size_bytes: int
    removed_row_count: int | None = None
    refresh: RefreshReport | None = None
    defect: str | None = None


class StageProgress(_Response):
    """One query stage. `batch_count` is None until it is decided."""

    stage_index: int
    description: str
    dependencies: list[int]
    status: str
    batch_count: int | None = None
    staged_batch_count: int
    expected_input_bytes: int = 0
    staged_input_bytes: int = 0


class JobProgress(_Response):
    """A job as its coordinator sees it. `result` is present once it has committed."""

    key: JobKey
    phase: Phase
    batch_count: int
    staged_batch_count: int
    replay_count: int
    row_count: int
    file_count: int
    size_bytes: int
    stages: list[StageProgress]
    warnings: list[str]
    is_already_committed: bool
    result: CommitResult | None = None
    failure: Failure | None = None

    @property
    def has_ended(self) -> bool:
        """Whether the coordinator has stopped working on the job."""
        return self.phase not in ("PLANNING", "RUNNING", "COMMITTING")


class JobComparison(_Response):
    """How a query compares with a stored job. `status` is None if there is none."""

    status: Literal["OPEN", "COMMITTING", "COMMITTED", "ABORTED"] | None = None
    has_same_options: bool
    has_same_inputs: bool


class JobList(_Response):
    """The ids of stored jobs, in alphabetical order."""

    job_ids: list[str]


class QueryExplanation(_Response):
    """The part of a query's plan that decides whether it can be published twice."""

    reads_table: bool = False
    refresh: RefreshReport | None = None


class Column(_Response):
    """A column of a result, with its DuckDB type."""

    name: str
    type: str


class QueryResult(_Response):
    """The first rows of a query.

    A value is None, a bool, an int, a finite float, or else DuckDB's text of it,
    which keeps decimals exact.
    """

    columns: list[Column]
    rows: list[dict[str, Any]]
    is_truncated: bool


class StatementResult(_Response):
    """The state of a statement. A finished one has one of the last four fields."""

    is_finished: bool
    is_last: bool
    job: JobProgress | None = None
    result: QueryResult | None = None
    explanation: dict[str, Any] | None = None
    message: str | None = None


class BatchProfile(_Response):
    """The attempt that staged a batch, or one that is still running."""

    batch_index: int
    stage_index: int
    worker_name: str
    phase: str
    start_millis: int
    duration_millis: int
    input_size_bytes: int
    spilled_bytes: int
    input: str | None = None


class BatchTimes(_Response):
    """Where the measured batches of a stage spent their time, in total."""

    fetch_millis: int
    wait_millis: int
    compute_millis: int
    upload_millis: int


class StageProfile(StageProgress):
    """The measurements of one query stage."""

    measured_batch_count: int
    start_millis: int
    duration_millis: int
    input_size_bytes: int
    row_count: int
    output_size_bytes: int
    spilled_bytes: int
    retry_count: int
    retry_counts_by_cause: dict[str, int] = {}
    lost_attempt_count: int = 0
    repeated_millis: int = 0
    batch_counts_by_reader: dict[str, int] = {}
    batch_times: BatchTimes
    slowest_batches: list[BatchProfile]


class JobProfile(_Response):
    """The outcome and the measurements of a job's latest run."""

    key: JobKey
    phase: Phase
    result: CommitResult | None = None
    failure: Failure | None = None
    refresh: RefreshReport | None = None
    sql: str
    bottleneck: str
    submitted_at_millis: int
    duration_millis: int
    planning_millis: int
    commit_millis: int
    stages: list[StageProfile]
    timeline: list[BatchProfile]


class TableVersion(_Response):
    """One retained version. The counts are those of the whole table."""

    version: int
    is_current: bool
    job_id: str | None = None
    user: str | None = None
    time_millis: int
    operation: str
    row_count: int | None = None
    file_count: int | None = None
    table_uuid: str | None = None


class TableHistory(_Response):
    """The retained versions of a table, newest first."""

    versions: list[TableVersion]


class ExpiryReport(_Response):
    """The versions that an expiry dropped and kept."""

    is_dry_run: bool
    expired_versions: list[int]
    retained_versions: list[int]


class GarbageReport(_Response):
    """What a cleanup did, or in a dry run would do."""

    is_dry_run: bool
    deleted_object_count: int
    deleted_size_bytes: int
    failure_count: int
    aborted_jobs: list[str]
    active_jobs: list[str]


class TagReport(_Response):
    """A tag that was created or deleted."""

    name: str
    version: int


class RollbackReport(_Response):
    """The current version before and after a rollback."""

    previous_version: int
    version: int


class RerunReport(_Response):
    """How the rows of the job's query, run again, compare with the published rows."""

    outcome: Literal["EQUAL", "MISMATCH", "NOT_DETERMINED"]
    undetermined_operators: list[str]


class VerificationReport(_Response):
    """What reading a table version back found."""

    is_valid: bool
    version: int
    file_count: int
    row_count: int
    row_checksum: str
    problems: list[str]
    rerun: RerunReport | None = None
