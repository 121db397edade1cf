"""Maintains one table through a cluster's HTTP API."""

from collections.abc import Mapping
from datetime import timedelta
from typing import TypeVar

from pydantic import BaseModel

from stagewrite._transport import Transport
from stagewrite.errors import (
    InvalidInputError,
    ResultNotDeterminedError,
    StagewriteError,
    VerificationMismatchError,
)
from stagewrite.responses import (
    ExpiryReport,
    GarbageReport,
    RollbackReport,
    TableHistory,
    TagReport,
    VerificationReport,
)

_PROCESSING_TIMEOUT_SECONDS = 1800
_ResponseT = TypeVar("_ResponseT", bound=BaseModel)


class Table:
    """The table that `Client.get_table` names."""

    def __init__(self, transport: Transport, location: str) -> None:
        self._transport = transport
        self.location = location

    def expire_versions(
        self,
        older_than: timedelta | None = None,
        retain_last: int | None = None,
        *,
        is_dry_run: bool = False,
    ) -> ExpiryReport:
        """Drop old versions: by default those superseded 7 days ago, except the last 2."""
        millis = None if older_than is None else older_than // timedelta(milliseconds=1)
        request = {
            "olderThanMillis": millis,
            "retainLast": retain_last,
            "isDryRun": is_dry_run,
        }
        return self._call_operation("expire", request, ExpiryReport)

    def collect_garbage(
        self, job_id: str | None = None, *, is_dry_run: bool = False
    ) -> GarbageReport:
        """Delete the unreferenced objects of the table, or of one job."""
        request = {"jobId": job_id, "isDryRun": is_dry_run}
        report = self._call_operation("gc", request, GarbageReport)
        if report.failure_count:
            raise StagewriteError(
                f"The store did not delete {report.failure_count} objects of {self.location}"
            )
        return report

    def create_tag(self, name: str, version: int | None = None) -> TagReport:
        """Name a version, by default the current one, which keeps it from expiring."""
        return self._call_operation(
            "tag", {"name": name, "version": version}, TagReport
        )

    def delete_tag(self, name: str) -> TagReport:
        """Delete a tag. A missing one is an error."""
        return self._call_operation(
            "tag", {"name": name, "shouldDelete": True}, TagReport
        )

    def roll_back(self, version: int) -> RollbackReport:
        """Make a retained version current again, unless a job commits meanwhile."""
        history = self._call_operation("history", {}, TableHistory).versions
        base = next((entry for entry in history if entry.is_current), None)
        if base is None:
            raise InvalidInputError(f"No table at {self.location}")
        request: dict[str, object] = {"version": version, "baseVersion": base.version}
        # A coordinator of release 0.4.0 sends no UUID, and refuses an unknown property.
        if base.table_uuid is not None:
            request["tableUuid"] = base.table_uuid
        return self._call_operation("rollback", request, RollbackReport)

    def verify_version(
        self, version: int | None = None, *, should_rerun: bool = False
    ) -> VerificationReport:
        """Read a version back, and raise unless it is intact and equals any rerun."""
        request = {"version": version, "shouldRerun": should_rerun}
        report = self._call_operation("verify", request, VerificationReport)
        if report.problems:
            raise VerificationMismatchError("; ".join(report.problems))
        if not report.is_valid:
            operators = report.rerun.undetermined_operators if report.rerun else []
            raise ResultNotDeterminedError(
                f"The rerun gave other rows, which the query allows: {', '.join(operators)}"
            )
        return report

    def _call_operation(
        self,
        operation: str,
        request: Mapping[str, object],
        response_type: type[_ResponseT],
    ) -> _ResponseT:
        return self._transport.call_operation(
            operation,
            {"table": self.location, **request},
            response_type,
            processing_timeout_seconds=_PROCESSING_TIMEOUT_SECONDS,
        )
