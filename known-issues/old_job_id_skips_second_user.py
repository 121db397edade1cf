"""A user repeats the id of another's job that release 0.4.0 committed, and gets success.

The job's version has expired.
Control: the current release commits the first job.
"""

import hashlib
import json

from support.commands import LAUNCHER, Outcome, build_append, run_checked, run_command
from support.nodes import start_nodes
from support.proxy import WAREHOUSE_URL, ProxiedStore
from support.releases import build_release
from support.scenario import directory, require_setup

TOKENS = {"first": "1" * 64, "second": "2" * 64}

launcher = build_release("0.4.0")
users = [
    {
        "name": name,
        "tokenSha256": hashlib.sha256(token.encode()).hexdigest(),
        "write": [WAREHOUSE_URL],
    }
    for name, token in TOKENS.items()
]
users_path = directory / "users.json"
users_path.write_text(json.dumps({"users": users}))
store = ProxiedStore()
coordinator = store.start_cluster("--users", users_path, launcher=launcher)


def run_append(user: str) -> Outcome:
    return run_command(
        *build_append(f"{WAREHOUSE_URL}/invoices", 1),
        environment={
            "STAGEWRITE_COORDINATORS": coordinator.url,
            "STAGEWRITE_TOKEN": TOKENS[user],
        },
        launcher=coordinator.launcher,
    )


first_outcome = run_append("first")
require_setup(first_outcome.exit_code == 0, f"the first job has {first_outcome}")
table = f"{WAREHOUSE_URL}/invoices"
for arguments in [
    build_append(table, 2),
    ("expire", "--table", table, "--older-than", 0, "--retain-last", 1),
]:
    run_checked(*arguments, environment=store.environment, launcher=launcher)
coordinator.process.terminate()
coordinator.process.wait()
coordinator.launcher = LAUNCHER
start_nodes([coordinator])
outcome = run_append("second")
assert outcome.exit_code != 0, f"the second user's write is skipped: {outcome}"
require_setup(outcome.exit_code == 2, f"the second job has {outcome}")
