"""Time travel shows a version at an instant at which its pointer update was stalled.

Control: the job stalls before its intent, at its data file.
"""

import datetime
import time

from support.commands import Command, build_append, run_checked
from support.proxy import WAREHOUSE_URL, ProxiedStore
from support.scenario import IS_CONTROL, require_setup
from support.statements import select_rows

store = ProxiedStore()
table = f"{WAREHOUSE_URL}/invoices"
run_checked(*build_append(table, 1), environment=store.environment)
store.blocked_pattern = r"PUT .*\.parquet" if IS_CONTROL else r"PUT .*/version-hint"
append = Command(*build_append(table, 2), environment=store.environment)
store.wait_for_blocked_request()
# Version times are whole milliseconds.
time.sleep(0.01)
instant = datetime.datetime.now(datetime.UTC).isoformat()
time.sleep(0.01)
store.is_unblocked.set()
require_setup(append.wait_for_exit().exit_code == 0, "the append failed")
rows = select_rows(
    f"FROM invoices AT (TIMESTAMP => '{instant}')", environment=store.environment
)
assert len(rows) == 1, f"time travel shows the unpublished version: {rows}"
