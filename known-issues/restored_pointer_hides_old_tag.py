"""A pointer that is restored to just before a final tag of release 0.1.0 is accepted.

That release writes no pointer record, and its metadata file equals that of a killed
command. Control: this release makes the tag.
"""

from support.commands import build_append, run_checked, run_command
from support.releases import build_release
from support.scenario import directory
from support.tables import load_table

launcher = build_release("0.1.0")
table = directory / "invoices"
pointer = table / "metadata/version-hint.text"
run_checked(*build_append(table, 1), launcher=launcher)
saved_value = pointer.read_text()
run_checked("tag", "--table", table, "--name", "audited", launcher=launcher)
pointer.write_text(saved_value)
outcome = run_command(*build_append(table, 2))
assert outcome.exit_code != 0 or "audited" in load_table(table).refs(), (
    "the tag was lost without an error"
)
