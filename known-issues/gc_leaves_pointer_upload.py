"""In a local table, gc never deletes the temporary file of a killed pointer update.

Control: the committer is not killed.
"""

import fcntl

from support.commands import Command, build_append, run_checked
from support.scenario import IS_CONTROL, directory, require_setup, wait_until

table = directory / "invoices"
run_checked(*build_append(table, 1))
if not IS_CONTROL:
    # The lock delays the pointer update, so that the signal arrives during it.
    with (table / "metadata/.stagewrite-lock").open("a") as lock_file:
        fcntl.lockf(lock_file, fcntl.LOCK_EX)
        job = Command(*build_append(table, 2))
        state = table / "_states/night-2/state"
        require_setup(
            wait_until(
                lambda: (
                    state.exists()
                    and "COMMITTING" in state.read_text()
                    and any(table.glob("metadata/.stagewrite-upload-*"))
                )
            ),
            "the pointer update did not start",
        )
        job.process.kill()
        job.process.wait()
run_checked(*build_append(table, 2))
run_checked("gc", "--table", table)
uploads = list(table.rglob(".stagewrite-upload-*"))
assert not uploads, f"gc left {uploads}"
