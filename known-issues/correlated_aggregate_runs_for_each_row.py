"""Two correlated list() calls of a sorted CTE run for each outer row, instead of for each key.

The guard adds nextval() as a sort key, which makes the subquery volatile.
Control: each list() has its own ORDER BY.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory

table = directory / "orders"
rows = "SELECT range AS id, range % 100 AS shop FROM range(1000000)"
run_checked("run", "--table", table, "--sql", rows)
order = "ORDER BY id DESC" if IS_CONTROL else ""
sql = f"""SELECT count(*) FILTER (latest_ids[1] = shop + 999900) AS row_count FROM (
    SELECT shop, (
        WITH latest AS (SELECT id FROM t i WHERE i.shop = o.shop ORDER BY id DESC LIMIT 3)
        SELECT list(id {order}) || list(-id {order}) FROM latest
    ) AS latest_ids FROM t o)"""
java_options = f"-Xmx1g -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={directory}"
outcome = Command(
    *("query", "--table", table, "--sql", sql),
    environment={"STAGEWRITE_JAVA_OPTIONS": java_options},
).wait_for_exit(15)
assert outcome.exit_code == 0, f"the query did not finish: {outcome}"
assert outcome.result["rows"] == [{"row_count": 1000000}], outcome.result
