"""--timeout has no effect while a job is being planned.

Planning waits for the store's listing staleness here. Control: a batch takes that time.
"""

from support.commands import Command
from support.nodes import BUCKET, Cluster
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

DELAY_MILLIS = 60_000

cluster = Cluster()
path = write_parquet(directory / "0.parquet", f"SELECT {DELAY_MILLIS} AS millis")
cluster.store.create_s3_client().put_object(
    Bucket=BUCKET, Key="events/0.parquet", Body=path.read_bytes()
)
if not IS_CONTROL:
    cluster.store.send_request(
        "PUT", "/_admin/faults", {"listingStalenessMillis": DELAY_MILLIS}
    )
outcome = Command(
    "run",
    "--table",
    "s3://warehouse/invoices",
    "--timeout",
    "2s",
    "--input",
    "events=s3://warehouse/events/",
    "--sql",
    "SELECT sleep_ms(millis) IS NULL AS x FROM events",
    environment=cluster.environment,
).wait_for_exit(30)
assert outcome.exit_code is not None, "the job still runs 28 s after its timeout"
