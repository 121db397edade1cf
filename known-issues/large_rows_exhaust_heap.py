"""Eight slots that each write a row of 50 MB exhaust a heap of 256 MB.

Control: the rows have 1 MB.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

length = 1_000_000 if IS_CONTROL else 50_000_000
(directory / "events").mkdir()
for index in range(16):
    write_parquet(directory / f"events/{index}.parquet", f"SELECT {length} AS length")
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events",
    "--slots",
    8,
    "--batch-size",
    0,
    "--sql",
    "SELECT repeat('x', length) AS text FROM events",
    environment={"STAGEWRITE_JAVA_OPTIONS": "-Xmx256m"},
)
assert outcome.exit_code in (0, 2, 7), f"the process was killed: {outcome}"
