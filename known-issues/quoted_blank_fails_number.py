"""A quoted blank among zero-padded CSV numbers fails an INSERT into an integer column.

Control: the cell is empty.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import run_sql

blank = "" if IS_CONTROL else "   "
(directory / "feed.csv").write_text(f'id,depot\n1,"007"\n2,"{blank}"\n')
outcome = run_sql(
    "CREATE TABLE t (id BIGINT, depot INTEGER); INSERT INTO t SELECT id, depot FROM feed",
    "--input",
    f"feed={directory}/feed.csv",
)
assert outcome.exit_code == 0, f"the blank is refused: {outcome}"
