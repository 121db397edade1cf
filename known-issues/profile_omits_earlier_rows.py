"""A profile omits the rows that were exchanged before a failover or a resumption.

Control: one run stages and commits the job.
"""

import json

from support.commands import run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

TABLE = "s3://warehouse/invoices"
ARGUMENTS = (
    "run",
    "--table",
    TABLE,
    "--job-id",
    "nightly",
    "--sql",
    "SELECT id % 5 AS remainder, count(*) AS n FROM events GROUP BY ALL",
    "--input",
    f"events={directory}/events",
    "--batch-size",
    "0",
)

for index in range(2):
    write_parquet(directory / f"events/{index}.parquet", "FROM range(10) t(id)")
cluster = Cluster()
if not IS_CONTROL:
    run_checked(*ARGUMENTS, "--no-commit", environment=cluster.environment)
run_checked(*ARGUMENTS, environment=cluster.environment)
status, text = cluster.coordinator.send_request(
    "POST", "/api/v2/profile", {"table": TABLE, "jobId": "nightly"}
)
require_setup(status == 200, f"the profile request has status={status}: {text}")
row_count = int(json.loads(text)["stages"][0]["rowCount"])
assert row_count == 10, f"the profile omits rows: row_count={row_count}, expected 10"
