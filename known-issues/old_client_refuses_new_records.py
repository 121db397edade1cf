"""During a rolling upgrade, a client of release 0.1.0 cannot read a newer job's state.

Control: this release reads it.
"""

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory

launcher = build_release("0.1.0")
table = directory / "invoices"
run_checked(*build_append(table, 1), launcher=launcher)
run_checked(*build_append(table, 2))
outcome = run_command(
    "job", "status", "--table", table, "--job-id", "night-2", launcher=launcher
)
assert outcome.exit_code == 0, f"job status fails: {outcome}"
