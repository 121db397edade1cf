"""In query, a range semi-join whose left side is a join takes quadratic time.

Control: the equivalent inner join.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory

table = directory / "parcels"
run_checked(
    "run",
    "--table",
    table,
    "--sql",
    "SELECT range AS id, range * 7919 % 4000000 AS grams FROM range(1000000)",
)
sql = f"""SELECT count(*) AS n FROM t JOIN range(1000000) r(n) ON n = id
    {"" if IS_CONTROL else "SEMI"} JOIN (
    SELECT range AS band, range * 20 AS low, range * 20 + 10 AS high FROM range(200000)
    ) ON grams >= low AND grams < high AND id + band >= 0"""
outcome = Command("query", "--table", table, "--sql", sql).wait_for_exit(20)
assert outcome.exit_code is not None, "the query still runs after 20 s"
