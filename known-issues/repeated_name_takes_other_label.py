"""A repeated result column is renamed to NAME_1, although a later column has that name.

Control: the later column has another name.
"""

from support.scenario import IS_CONTROL
from support.statements import run_checked_sql

column = "address_line" if IS_CONTROL else "address_1"
result = run_checked_sql(
    f"SELECT 'dock' AS address, 'office' AS address, 'floor 2' AS {column}"
)
row = result["rows"][0]
assert row[column] == "floor 2", f"{column} has the value of another column: {row}"
