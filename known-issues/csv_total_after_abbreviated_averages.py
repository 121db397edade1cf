"""A total without a key is published if each group above it ends with a row Avg.

Control: those rows read Average, and the file is refused.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory, require_setup

LABEL = "Average" if IS_CONTROL else "Avg"

path = directory / "sales.csv"
path.write_text(
    "region,shop,amount\n"
    f"North,a,120.50\nNorth,b,80.10\nNorth,{LABEL},100.30\n"
    f"South,c,310.00\nSouth,d,250.46\nSouth,{LABEL},280.23\n"
    ",,761.06\n"
)
outcome = run_command(
    *("run", "--table", directory / "table"),
    *("--input", f"sales={path}", "--sql", "FROM sales"),
)
assert outcome.exit_code != 0, f"the total is published: {outcome.result}"
require_setup("may be the total" in outcome.error, f"the job has {outcome}")
