"""An anti join of a small left side casts a row that has no partner.

Control: the cast is under CASE.
"""

from support.commands import run_command
from support.scenario import IS_CONTROL, directory
from support.tables import write_parquet

write_parquet(
    directory / "a.parquet",
    """SELECT range AS k, ['s', 'us'][1 + range % 2] AS unit,
        if(range % 2 = 0, range::VARCHAR, 'bad') AS code FROM range(120)""",
)
write_parquet(directory / "b.parquet", "SELECT range % 500 * 2 AS k FROM range(2000)")
condition = (
    "CASE WHEN a.unit = 's' THEN a.code::INT > 50 END"
    if IS_CONTROL
    else "a.code::INT > 50"
)
outcome = run_command(
    *("run", "--table", directory / "unmatched"),
    *("--input", f"a={directory}/a.parquet", "--input", f"b={directory}/b.parquet"),
    *("--sql", f"SELECT a.k FROM a ANTI JOIN b ON a.k = b.k AND {condition}"),
)
assert outcome.exit_code == 0, outcome.error
