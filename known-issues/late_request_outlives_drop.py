"""The delayed creation of a job's state arrives after its table's drop, and remains.

Control: the request arrives before the drop.
"""

from support.commands import Command, build_append, run_checked
from support.nodes import BUCKET, get_s3_status
from support.proxy import WAREHOUSE_URL, ProxiedStore
from support.scenario import IS_CONTROL, require_setup, wait_until

store = ProxiedStore()
client = store.node.create_s3_client()
table = f"{WAREHOUSE_URL}/invoices"
state_key = f"{table}/_states/night-2/state".removeprefix(f"s3://{BUCKET}/")


def deliver_request() -> None:
    store.is_unblocked.set()
    require_setup(
        wait_until(lambda: get_s3_status(client.head_object, Key=state_key) == 200),
        "the state was not created",
    )


run_checked(*build_append(table, 1), environment=store.environment)
store.blocked_pattern = f"PUT .*/{state_key}"
append = Command(*build_append(table, 2), environment=store.environment)
store.wait_for_blocked_request()
append.process.kill()
if IS_CONTROL:
    deliver_request()
    run_checked(
        "job",
        "abort",
        "--table",
        table,
        "--job-id",
        "night-2",
        environment=store.environment,
    )
run_checked("drop", "--table", table, "--yes", environment=store.environment)
if not IS_CONTROL:
    deliver_request()
run_checked(*build_append(table, 3), environment=store.environment)
jobs = run_checked("job", "list", "--table", table, environment=store.environment)
open_ids = [job["jobId"] for job in jobs["jobs"] if job["status"] == "OPEN"]
assert not open_ids, f"the next table has the open jobs {open_ids}"
