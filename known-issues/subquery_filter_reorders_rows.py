"""first() loses the input order under EXISTS in a job, and under IN in a local query.

Control: the call has an ORDER BY.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table, write_parquet

path = write_parquet(
    directory / "input.parquet",
    "SELECT range AS id, range % 50 AS k, range * 7919 % 100000 AS v FROM range(400000)",
)
order_by = "ORDER BY id" if IS_CONTROL else ""
template = f"SELECT first(id {order_by}) AS id FROM t o WHERE {{}} GROUP BY k"
table = directory / "table"
sql = template.format("EXISTS (SELECT 1 FROM t i WHERE i.v = o.v AND i.id <> o.id)")
run_checked("run", "--table", table, "--input", f"t={path}", "--sql", sql)
job_ids = {row[0] for row in query_table(table, "FROM t")}
job_error_count = len(set(range(50)) - job_ids)

copy = directory / "copy"
run_checked("run", "--table", copy, "--input", f"t={path}", "--sql", "FROM t")
sql = template.format("id < 300000 AND v < 3000 AND id IN (SELECT id + 1 FROM t)")
rows = run_checked("query", "--table", copy, "--sql", sql)["rows"]
expected = {n % 50: n for n in range(299999, 0, -1) if n * 7919 % 100000 < 3000}
query_error_count = len(set(expected.values()) - {row["id"] for row in rows})
assert job_error_count == query_error_count == 0, (
    f"first() returned a later row: {job_error_count=}, {query_error_count=}"
)
