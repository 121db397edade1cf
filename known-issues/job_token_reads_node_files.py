"""By default, the job token reads every local file that the nodes can read.

Control: STAGEWRITE_ALLOWED_LOCATIONS names only the bucket.
"""

from support.commands import run_command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

payroll = write_parquet(directory / "private/payroll.parquet", "SELECT 1 AS salary")
cluster = Cluster(
    environment={"STAGEWRITE_ALLOWED_LOCATIONS": "s3://warehouse"}
    if IS_CONTROL
    else None
)
outcome = run_command(
    "run",
    "--sql",
    "FROM payroll",
    "--input",
    f"payroll={payroll}",
    "--table",
    "s3://warehouse/result",
    environment=cluster.environment,
)
require_setup(outcome.exit_code in (0, 2), f"another failure: {outcome}")
assert outcome.exit_code == 2, "a file outside the warehouse was published"
