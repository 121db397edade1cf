"""With ORDER BY, the code 12E3 outside the sample is stored as 12000 in a VARCHAR column.

Control: the statement has no ORDER BY.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import run_checked_sql, select_rows

feed_directory = directory / "feed"
feed_directory.mkdir()
for index in range(3000):
    code = "12E3" if index == 1500 else "5"
    (feed_directory / f"{index:04}.csv").write_text(f"id,code\n{index},{code}\n")
order = "" if IS_CONTROL else "ORDER BY code"
run_checked_sql(
    f"""CREATE TABLE codes (id INTEGER, code VARCHAR);
    INSERT INTO codes SELECT id, code FROM feed {order}""",
    "--input",
    f"feed={feed_directory}",
)
rows = select_rows("SELECT code FROM codes WHERE id = 1500")
assert rows == [["12E3"]], f"expected the code 12E3, got {rows}"
