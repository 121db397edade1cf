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
            unit="B",
            unit_scale=True,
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
            # The total is an estimate, and both fall after a restart.
            stages = progress.stages
            self._bar.total = sum(stage.expected_input_bytes for stage in stages)
            self._bar.n = sum(stage.staged_input_bytes for stage in stages)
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

    def close(self) -> None:
        """End the bar's line."""
        self._bar.close()
