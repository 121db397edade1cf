"""A submission attaches to a job that is being planned, although a view was replaced.

Control: the second submission arrives after the planning, and is refused.
"""

import json
from typing import Any

from support.proxy import WAREHOUSE_URL, ProxiedStore, call_operation, run_statement
from support.scenario import IS_CONTROL, require_setup, wait_until

QUERY = {"jobId": "report", "table": f"{WAREHOUSE_URL}/report", "sql": "FROM prices"}

store = ProxiedStore()
coordinator = store.start_cluster()


def get_phase(submission_id: str) -> Any:
    request = {"submissionId": submission_id, "query": QUERY}
    status, body = coordinator.send_request("POST", "/api/v2/submit", request)
    require_setup(status in (200, 400, 409), f"submit has the status {status}: {body}")
    return json.loads(body)["phase"] if status == 200 else "FAILED"


run_statement(coordinator, "CREATE VIEW prices AS SELECT 10 AS price")
store.blocked_pattern = r"PUT .*/report/" + ("data/" if IS_CONTROL else "_jobs/")
call_operation(coordinator, "submit", {"submissionId": "first", "query": QUERY})
store.wait_for_blocked_request()
run_statement(coordinator, "CREATE OR REPLACE VIEW prices AS SELECT 200 AS price")
get_phase("second")
store.is_unblocked.set()
require_setup(
    wait_until(lambda: get_phase("second") in ("COMMITTED", "FAILED")),
    "the second submission did not end",
)
if get_phase("second") == "COMMITTED":
    price = run_statement(coordinator, "FROM report")["result"]["rows"][0]["price"]
    assert int(price) == 200, f"the submission published the old view's price {price}"
