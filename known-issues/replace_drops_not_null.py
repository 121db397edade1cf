"""CREATE OR REPLACE TABLE AS keeps a column's comment, but removes NOT NULL.

Control: INSERT writes the row.
"""

from support.scenario import IS_CONTROL
from support.statements import WAREHOUSE, run_checked_sql
from support.tables import load_table

write = "INSERT INTO t" if IS_CONTROL else "CREATE OR REPLACE TABLE t AS"
run_checked_sql(f"CREATE TABLE t (id INTEGER NOT NULL); {write} SELECT 1 AS id")
field = load_table(WAREHOUSE / "t").schema().find_field("id")
assert field.required, "the column id is nullable"
