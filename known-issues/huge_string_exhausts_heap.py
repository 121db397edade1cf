"""One string of half the heap's size ends the process that writes it.

Control: the string has 1 MB.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

length = 1_000_000 if IS_CONTROL else 128_000_000
write_parquet(directory / "events.parquet", f"SELECT {length} AS length")
outcome = run_command(
    "run",
    "--table",
    directory / "table",
    "--input",
    f"events={directory}/events.parquet",
    "--sql",
    "SELECT repeat('x', length) AS text FROM events",
    environment={"STAGEWRITE_JAVA_OPTIONS": "-Xmx256m -XX:ActiveProcessorCount=2"},
)
assert outcome.exit_code in (0, 2, 7), f"the process was killed: {outcome}"
