"""Release 0.1.0 commits without running a stored check that 0.2.0 set.

Only a check that this release added or changed makes it refuse. Control: all commands
are of this release.
"""

from concurrent.futures import ThreadPoolExecutor

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory

with ThreadPoolExecutor() as executor:
    first_launcher, second_launcher = executor.map(build_release, ("0.1.0", "0.2.0"))
table = directory / "invoices"
run_checked(
    *build_append(table, 1),
    "--property",
    "stagewrite.check.limit=FROM t WHERE night > 2",
    launcher=second_launcher,
)
run_checked(*build_append(table, 2))
outcome = run_command(*build_append(table, 3), launcher=first_launcher)
assert outcome.exit_code != 0, "the check was bypassed"
