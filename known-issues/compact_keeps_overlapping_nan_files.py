"""`compact` leaves overlapping files whose sort column has a NaN.

Manifests omit their bounds, and CompactionSelector takes such files for disjoint.
Control: the column has no NaN.
"""

from pathlib import Path

from support.commands import run_checked
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import list_data_files

table = directory / "invoices"
last_weight = "0" if IS_CONTROL else "NaN"
for night in range(2):
    run_checked(
        *("run", "--table", table, "--mode", "append", "--job-id", f"night-{night}"),
        *("--sort-by", "weight", "--sql"),
        f"""SELECT if(range = 0, '{last_weight}'::DOUBLE, hash(range, {night})::DOUBLE)
            AS weight FROM range(150000)""",
    )
files = set(list_data_files(table))
require_setup(len(files) == 2, f"the appends wrote {len(files)} files")
size_bytes = max(Path(file).stat().st_size for file in files)
run_checked("compact", "--table", table, "--target-file-size", str(size_bytes))
assert set(list_data_files(table)) != files, "the overlapping files remain"
