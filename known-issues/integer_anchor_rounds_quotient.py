"""A quotient in a recursive term is rounded to the integer type of the anchor, and not refused.

Control: the anchor is a DOUBLE.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, run_sql, select_rows

run_checked_sql("CREATE TABLE meters AS SELECT 1 AS day, 20 AS reading")
outcome = run_sql(
    f"""CREATE TABLE totals AS WITH RECURSIVE r(n, x) AS (
        SELECT 0, {"0::DOUBLE" if IS_CONTROL else "0"} UNION ALL
        SELECT day, x + (205 / reading){"::DOUBLE" if IS_CONTROL else ""} FROM r JOIN meters ON day = n + 1)
    SELECT x FROM r WHERE n = 1"""
)
if outcome.exit_code == 0:
    value = select_rows("FROM totals")[0][0]
    assert float(value) == 10.25, f"10.25 was stored as {value}"
