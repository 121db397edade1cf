"""A correlated last() of sorted rows collects and sorts all of them for each key.

Control: last() has its own ORDER BY.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory

table = directory / "events"
rows = "SELECT range AS id, repeat('x', 100) || range AS note FROM range(10000)"
run_checked("run", "--table", table, "--sql", rows)
order = "ORDER BY id" if IS_CONTROL else ""
sql = f"""WITH z AS (FROM t ORDER BY id)
    SELECT count(*) FILTER (previous = repeat('x', 100) || (id - 1)) AS row_count FROM (
    SELECT id, (SELECT last(note {order}) FROM z WHERE z.id < o.id) AS previous FROM t o)"""
java_options = f"-Xmx500m -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={directory}"
outcome = Command(
    *("query", "--table", table, "--sql", sql),
    environment={"STAGEWRITE_JAVA_OPTIONS": java_options},
).wait_for_exit(25)
assert outcome.exit_code == 0, f"the query did not finish: {outcome}"
assert outcome.result["rows"] == [{"row_count": 9999}], outcome.result
