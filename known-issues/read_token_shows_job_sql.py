"""The catalog's read token also shows every job's SQL.

Control: the request has no valid token.
"""

from support.commands import run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL

READ_TOKEN = "8" * 64

cluster = Cluster(environment={"STAGEWRITE_READ_TOKEN": READ_TOKEN})
job = {"table": "s3://warehouse/salaries", "jobId": "nightly"}
run_checked(
    "run",
    "--table",
    job["table"],
    "--job-id",
    job["jobId"],
    "--sql",
    "SELECT 'confidential' AS x",
    environment=cluster.environment,
)
_, text = cluster.coordinator.send_request(
    "POST", "/api/v1/profile", job, "invalid" if IS_CONTROL else READ_TOKEN
)
assert "confidential" not in text, "the read token shows the job's SQL"
