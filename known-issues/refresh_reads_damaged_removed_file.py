"""A refresh fails on a damaged file of over 64 MB that its input has replaced.

Control: the file is intact.
"""

from pathlib import Path

from support.commands import run_checked, run_command
from support.scenario import IS_CONTROL, directory, require_setup
from support.tables import list_data_files

ORDERS = """SELECT {day} AS day, (hash(range) >> 1)::BIGINT AS amount
    FROM range({row_count})"""

orders = directory / "orders"
refresh = (
    "run",
    "--table",
    directory / "totals",
    "--input",
    f"orders={orders}",
    "--sql",
    "SELECT day, sum(amount % 100)::BIGINT AS total FROM orders GROUP BY 1",
    "--incremental=required",
)


def load_day(day: int, row_count: int) -> None:
    run_checked(
        "run",
        "--table",
        orders,
        "--mode",
        "overwrite-partitions",
        "--partition-by",
        "day",
        "--sql",
        ORDERS.format(day=day, row_count=row_count),
    )


load_day(1, 9_000_000)
path = Path(list_data_files(orders)[0])
load_day(2, 10)
run_checked(*refresh)
content = bytearray(path.read_bytes())
require_setup(len(content) > 64 * 2**20, f"the file has {len(content)} bytes")
if not IS_CONTROL:
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
load_day(1, 10)
outcome = run_command(*refresh)
assert outcome.exit_code == 0, f"the refresh fails: {outcome}"
