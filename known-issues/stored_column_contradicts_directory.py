"""A stored column without bounds silently overrides its name=value directory.

Control: the column has bounds, so the job is refused.
"""

import pyarrow.parquet

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

path = directory / "events/depot=1/0.parquet"
path.parent.mkdir(parents=True)
pyarrow.parquet.write_table(
    pyarrow.table({"id": [1], "depot": [2]}), path, write_statistics=IS_CONTROL
)
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--sql",
    "FROM events",
)
assert outcome.exit_code == 2, f"exit_code={outcome.exit_code}, expected 2"
