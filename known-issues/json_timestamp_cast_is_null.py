"""TRY_CAST of a JSON value to TIMESTAMPTZ gives NULL.

A guard treats JSON as text, with its quotes. Control: json_extract_string.
"""

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory
from support.tables import query_table, write_parquet

function = "json_extract_string" if IS_CONTROL else "json_extract"
path = write_parquet(
    directory / "events.parquet",
    """SELECT '{"at": "2027-01-07 06:00:00+00"}' AS payload""",
)
table = directory / "table"
run_checked(
    "run",
    "--table",
    table,
    "--input",
    f"events={path}",
    "--sql",
    f"SELECT TRY_CAST({function}(payload, '$.at') AS TIMESTAMPTZ) AS ts FROM events",
)
assert query_table(table, "SELECT count(ts) FROM t") == [(1,)], "the cast gives NULL"
