"""Without a submissionId, a repeated SELECT gets the result that nobody collected.

Control: the repetition has a new script id.
"""

from support.proxy import ProxiedStore, call_operation, run_statement
from support.scenario import IS_CONTROL, require_setup

QUERY = "SELECT sum(amount)::INTEGER AS total FROM t"

store = ProxiedStore()
coordinator = store.start_cluster()
run_statement(coordinator, "CREATE TABLE t AS SELECT 1 AS amount")
run_statement(coordinator, QUERY)
run_statement(coordinator, "INSERT INTO t VALUES (2)", "second")
store.blocked_pattern = r"GET .*/data/second-1/.*\.parquet"
response = call_operation(
    coordinator, "sql", {"script": {"jobId": "report", "sql": QUERY}}
)
require_setup(not response.get("isFinished"), f"the query has {response}")
store.wait_for_blocked_request()
store.is_unblocked.set()
run_statement(coordinator, "INSERT INTO t VALUES (4)")
response = run_statement(coordinator, QUERY, "other" if IS_CONTROL else "report")
total = response["result"]["rows"][0]["total"]
assert int(total) == 7, f"the query misses a commit: the sum is {total}, expected 7"
