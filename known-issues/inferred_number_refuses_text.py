"""IN (subquery) of an inferred CSV number with text is refused.

Control: a join compares the same values.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import run_sql
from support.tables import write_parquet

feed = directory / "feed.csv"
feed.write_text("id,code\n1,8471.3\n2,8471.30\n")
codes = write_parquet(directory / "codes.parquet", "SELECT '8471.3' AS name")
condition = "JOIN codes ON code = name" if IS_CONTROL else "WHERE code IN (FROM codes)"
outcome = run_sql(
    f"SELECT id FROM feed {condition}",
    "--input",
    f"feed={feed}",
    "--input",
    f"codes={codes}",
)
assert outcome.exit_code == 0, f"the comparison is refused: {outcome}"
