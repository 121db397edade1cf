"""Maps the tries of a scheduler's task to job ids. It does not depend on Airflow."""

import hashlib
import itertools
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass

from stagewrite.client import Client
from stagewrite.errors import AuthenticationError, InvalidInputError, JobAbortedError
from stagewrite.query import Query
from stagewrite.responses import JobProgress


@dataclass(frozen=True)
class TaskAttempt:
    """One try of a task.

    Attributes:
        task_key: Identifies the task and its run. It is the same for all tries.
        generation: The same for automatic retries, and higher after each clear.
        is_first_after_clear: Whether a clear, and not a retry, started this try.
    """

    task_key: Sequence[str]
    generation: int
    is_first_after_clear: bool

    def format_job_id(self, index: int) -> str:
        """Return the id of the task's job with this `index`.

        The format must never change, or a cleared append would be published again.
        """
        digest = hashlib.sha256(json.dumps(list(self.task_key)).encode()).hexdigest()
        words = re.findall("[A-Za-z0-9]+", " ".join(self.task_key)) or ["task"]
        return f"{'-'.join(words)[:96]}.{digest[:16]}.{index}"


def is_idempotent(query: Query) -> bool:
    """Return whether publishing `query` twice gives the same rows as once."""
    reads_own_table = any(
        f"{location}/".startswith(f"{query.table.rstrip('/')}/")
        for locations in query.list_input_locations().values()
        for location in locations
    )
    return query.mode != "append" and not reads_own_table


def publish_generation(
    client: Client, query: Query, attempt: TaskAttempt
) -> JobProgress:
    """Publish `query` once for each generation.

    Unfinished jobs of earlier generations are aborted first, so that none of them
    can publish outdated rows afterwards.
    """
    for index in range(attempt.generation):
        _abort_existing_job(client, query.table, attempt.format_job_id(index))
    job_id = attempt.format_job_id(attempt.generation)
    if (
        attempt.is_first_after_clear
        and _abort_existing_job(client, query.table, job_id) is not None
    ):
        raise InvalidInputError(
            f"Job {job_id!r} belongs to a try before the clear, because the task's "
            "retries were reduced. Clear the task again"
        )
    return client.run_job(query, job_id, show_progress=False)


def publish_once(client: Client, query: Query, attempt: TaskAttempt) -> JobProgress:
    """Publish `query` unless a try of any generation has done so.

    A job index is used only after the job of every lower index was aborted or rolled
    back. That is read from the table, so concurrent tries cannot publish twice.
    """
    for job_id in map(attempt.format_job_id, itertools.count()):
        progress = client.get_progress(query.table, job_id)
        # An abort leaves a committed job as it is, and reports a later rollback.
        if attempt.is_first_after_clear or progress.result is not None:
            progress = _abort_existing_job(client, query.table, job_id) or progress
        if progress.phase == "COMMITTED":
            return progress.model_copy(update={"is_already_committed": True})
        is_aborted = progress.failure and progress.failure.code == JobAbortedError.code
        if not is_aborted and progress.phase != "ROLLED_BACK":
            break
    return client.run_job(query, job_id, show_progress=False)


def _abort_existing_job(client: Client, table: str, job_id: str) -> JobProgress | None:
    """Return the job's outcome, or None if the job does not exist."""
    try:
        return client.abort_job(table, job_id)
    except AuthenticationError:
        raise
    except InvalidInputError:
        return None
