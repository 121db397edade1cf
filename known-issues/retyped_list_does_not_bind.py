"""A list of inferred numbers cannot be assigned to text beside constant numbers.

Control: the list's type is declared.
"""

from support.scenario import IS_CONTROL, directory
from support.statements import run_checked_sql, run_sql

(directory / "feed.jsonl").write_text('{"prices": [1.5, 2.25]}\n')
run_checked_sql("CREATE TABLE t (labels VARCHAR[])")
options = ["--json-option", "feed.type.prices=DECIMAL(9,3)[]"] if IS_CONTROL else []
outcome = run_sql(
    "INSERT INTO t SELECT flatten([prices, [0.125]]) FROM feed",
    "--input",
    f"feed={directory}/feed.jsonl",
    *options,
)
assert outcome.exit_code == 0, outcome.error
