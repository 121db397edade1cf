"""While listings fail, a table is created at a location that contains another table.

Control: listings succeed, and the job is refused.
"""

from support.commands import build_append, run_checked, run_command
from support.proxy import LISTING_PATTERN, WAREHOUSE_URL, ProxiedStore
from support.scenario import IS_CONTROL, require_setup

store = ProxiedStore()
environment = {**store.environment, "STAGEWRITE_S3_RETRY_TIMEOUT_MS": "200"}
outer = f"{WAREHOUSE_URL}/billing"
run_checked(*build_append(f"{outer}/invoices", 1), environment=store.environment)
if not IS_CONTROL:
    store.failing_pattern = LISTING_PATTERN
outcome = run_command(*build_append(outer, 2), environment=environment)
assert outcome.exit_code != 0, "a table was created above another"
require_setup(outcome.exit_code in (2, 5), f"the job has {outcome}")
