"""A window over small exchange objects sends one GET for each producer and consumer.

Small replicated objects get a cached copy on their worker only in a stage of at least
256 batches. Control: there are 260 input files.
"""

from support.commands import run_checked
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import write_parquet

ROW_COUNT = 3000
REQUESTS_PER_BATCH = 20

for index in range(260 if IS_CONTROL else 200):
    write_parquet(
        directory / f"events/{index}.parquet",
        f"""SELECT range AS id, (hash(range) % 100000)::BIGINT AS shipment_id,
        md5(range::VARCHAR) AS token FROM range({index * ROW_COUNT}, {(index + 1) * ROW_COUNT})""",
    )
cluster = Cluster(worker_count=2)
result = run_checked(
    "run",
    "--table",
    "s3://warehouse/result",
    "--input",
    f"events={directory}/events",
    "--batch-size",
    0,
    "--sql",
    "SELECT *, lag(id) OVER (PARTITION BY shipment_id ORDER BY id) AS x FROM events",
    environment=cluster.environment,
)
metrics = cluster.store.send_request("GET", "/_admin/metrics")[1].splitlines()
read_count = sum(
    float(line.split()[-1])
    for line in metrics
    if line.startswith("stagewrite_s3_requests_total") and "get" in line.lower()
)
require_setup(read_count > 0, "the store counted no GET request")
assert read_count <= REQUESTS_PER_BATCH * result["batchCount"], (
    f"{read_count} GET requests for {result['batchCount']} batches"
)
