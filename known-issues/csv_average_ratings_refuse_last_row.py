"""A last row is refused as a total if it is the sum of the rows not rated Average.

Control: that rating reads Fair.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory

RATING = "Fair" if IS_CONTROL else "Average"

path = directory / "survey.csv"
path.write_text(
    f"name,rating,visits\nAnn,Good,2\nBob,{RATING},4\nCy,{RATING},7\n"
    f"Di,Poor,1\nEd,{RATING},5\nFlo,,3\n"
)
outcome = run_command(
    *("run", "--table", directory / "table"),
    *("--input", f"survey={path}", "--sql", "FROM survey"),
)
assert outcome.exit_code == 0, f"a file without a total is refused: {outcome.error}"
