"""With a cluster, query refuses SUMMARIZE once the table exceeds 256 MB.

Control: the table is small.
"""

from support.commands import run_checked, run_command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory

cluster = Cluster()
table = directory / "signatures"
row_count = 10 if IS_CONTROL else 9_000_000
run_checked(
    "run",
    "--table",
    table,
    "--sql",
    f"SELECT unhex(sha256(range::VARCHAR)) AS signature FROM range({row_count})",
)
outcome = run_command(
    "query", "--table", table, "--sql", "SUMMARIZE t", environment=cluster.environment
)
assert outcome.exit_code == 0, outcome.error
