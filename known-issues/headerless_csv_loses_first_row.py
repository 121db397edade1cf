"""The first row of a CSV file without a header names the columns of a new table.

Control: the option header=false.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory, require_setup

feed = directory / "feed.csv"
feed.write_text("dhl,pending\nups,12\n")
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"feed={feed}",
    "--sql",
    "FROM feed",
    *(("--csv-option", "feed.header=false") if IS_CONTROL else ()),
)
if outcome.exit_code == 0:
    row_count = outcome.result["rowCount"]
    assert row_count == 2, f"the table has {row_count} of 2 rows"
else:
    require_setup("header" in outcome.error, f"the job has {outcome}")
