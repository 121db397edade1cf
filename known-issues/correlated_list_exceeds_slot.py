"""A job with a correlated list() of an unnest runs out of memory in a slot of 500 MB.

Control: a list comprehension.
"""

from support.commands import Command
from support.nodes import Cluster
from support.scenario import IS_CONTROL, directory, require_setup, wait_until
from support.tables import write_parquet

path = write_parquet(
    directory / "items.parquet",
    "SELECT 'some text value ' || range AS s, 'a,b' || range || ',c' AS c FROM range(100000)",
)
cluster = Cluster(slot_memory="500MB")
items = "[repeat(s, 100), s, repeat(c, 200)]"
value = (
    f"[x FOR x IN {items}]"
    if IS_CONTROL
    else f"(SELECT list(x) FROM unnest({items}) u(x))"
)
command = Command(
    *("run", "--table", directory / "result", "--input", f"t={path}"),
    *("--sql", f"SELECT s, {value} AS z FROM t"),
    environment=cluster.environment,
)


def has_memory_error() -> bool:
    return any(
        "Out of Memory" in log.read_text(errors="replace")
        for log in directory.glob("*.log")
    )


wait_until(lambda: command.has_exited() or has_memory_error(), 300)
assert not has_memory_error(), "the batch ran out of memory"
require_setup(command.wait_for_exit().exit_code == 0, "the job did not commit")
