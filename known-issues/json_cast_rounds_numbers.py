"""Some casts of JSON print a number from a DOUBLE.

Control: equivalent expressions that a rewrite rule guards.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql, select_rows

NUMBER = "12345678901234567.89"
EXPRESSIONS = (
    ["(j::VARCHAR[])[1]", "to_json({'a': j}) ->> '$.a[0]'"]
    if IS_CONTROL
    else [
        "(j::VARCHAR[1])[1]",
        "json({'a': j}) ->> '$.a[0]'",
        "(j::VARIANT)[1]::VARCHAR",
        "list_transform([j], lambda x: x::VARCHAR[])[1][1]",
    ]
)

run_checked_sql(f"CREATE TABLE t AS SELECT '[{NUMBER}]' AS document")
(values,) = select_rows(
    f"SELECT {', '.join(EXPRESSIONS)} FROM (SELECT document::JSON AS j FROM t)"
)
assert set(values) == {NUMBER}, f"{NUMBER} became {values}"
