"""An EXISTS of few outer rows tests all pairs of a key that is hot on both sides.

Control: the keys are uniform.
"""

from support.commands import Command, run_checked
from support.scenario import IS_CONTROL, directory

events = directory / "events"
run_checked(
    "run",
    "--table",
    events,
    "--sql",
    f"""SELECT range AS id, range % 50 AS depot,
        if(hash(range) % 100 < {0 if IS_CONTROL else 45}, 0, range // 4) AS customer
    FROM range(10000000)""",
)
sql = """SELECT id FROM events a
    WHERE depot = 7 AND EXISTS (FROM events b WHERE b.customer = a.customer AND b.id <> a.id)"""
outcome = Command(
    "run",
    "--slots",
    "2",
    "--input",
    f"events={events}",
    "--table",
    directory / "out",
    "--sql",
    sql,
).wait_for_exit(30)
assert outcome.exit_code is not None, "the job still runs after 30 s"
