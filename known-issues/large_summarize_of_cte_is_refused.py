"""On a cluster, query refuses SUMMARIZE of a CTE if the table has over 256 MB.

Control: SUMMARIZE reads a subquery.
"""

import random

import pyarrow
import pyarrow.parquet

from support.commands import run_checked, run_command
from support.nodes import BUCKET, Cluster, build_store_environment
from support.scenario import IS_CONTROL, directory

TABLE = f"s3://{BUCKET}/scans"

generator = random.Random(1)
images = pyarrow.table({"image": [generator.randbytes(1000) for _ in range(260_000)]})
source = directory / "scans.parquet"
pyarrow.parquet.write_table(images, source, row_group_size=20_000, compression="none")
cluster = Cluster()
run_checked(
    "run",
    "--table",
    TABLE,
    "--input",
    f"scans={source}",
    "--sql",
    "FROM scans",
    environment=build_store_environment(cluster.store.url),
)
sql = (
    "FROM (SUMMARIZE (FROM t))"
    if IS_CONTROL
    else "WITH scans AS (FROM t) FROM (SUMMARIZE scans)"
)
outcome = run_command(
    "query", "--table", TABLE, "--sql", sql, environment=cluster.environment
)
assert outcome.exit_code == 0, f"SUMMARIZE is refused: {outcome.error}"
