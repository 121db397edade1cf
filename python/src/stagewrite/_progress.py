"""Shows a job's progress as a bar or as log lines."""

import logging
import time

from tqdm.auto import tqdm

from stagewrite.responses import JobProgress

_LOGGER = logging.getLogger("stagewrite")
_LOG_INTERVAL_SECONDS = 30.0


class ProgressReporter:
    """Draws a bar if `show_progress` is true, or is None on a terminal; else logs."""

    def __init__(self, job_id: str, show_progress: bool | None) -> None:
        self._bar = tqdm(
            desc=job_id,
            unit="batch",
            disable=None if show_progress is None else not show_progress,
        )
        self._logged_warnings: set[str] = set()
        self._logged_phase = ""
        self._next_log_time = 0.0

    def report_progress(self, progress: JobProgress) -> None:
        """Show `progress`, and log each of its warnings once."""
        prefix = f"table={progress.key.table} job={progress.key.job_id}"
        for warning in progress.warnings:
            if warning not in self._logged_warnings:
                self._logged_warnings.add(warning)
                _LOGGER.warning("%s %s", prefix, warning)
        status = f"{progress.phase}, {progress.row_count:,} rows"
        if not self._bar.disable:
            self._update_counts(progress)
            self._bar.set_postfix_str(status)
        elif (
            progress.phase != self._logged_phase
            or time.monotonic() >= self._next_log_time
        ):
            self._logged_phase = progress.phase
            self._next_log_time = time.monotonic() + _LOG_INTERVAL_SECONDS
            _LOGGER.info(
                "%s %s, %d of %d batches",
                prefix,
                status,
                progress.staged_batch_count,
                progress.batch_count,
            )

    def _update_counts(self, progress: JobProgress) -> None:
        """Count bytes, or batches if the job reads no bytes or has ended."""
        stages = progress.stages
        # The total is an estimate, and both numbers fall after a restart.
        expected_bytes = sum(stage.expected_input_bytes for stage in stages)
        has_bytes = expected_bytes > 0 and not progress.has_ended
        self._bar.unit = "B" if has_bytes else "batch"
        self._bar.unit_scale = has_bytes
        if has_bytes:
            self._bar.total = expected_bytes
            self._bar.n = sum(stage.staged_input_bytes for stage in stages)
        else:
            self._bar.total = progress.batch_count
            self._bar.n = progress.staged_batch_count

    def close(self) -> None:
        """End the bar's line."""
        self._bar.close()
