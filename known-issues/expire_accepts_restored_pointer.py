"""While the listing of metadata files fails, expire accepts a restored pointer.

Release 0.1.0 writes the table, so it has no pointer records.
Control: listings succeed, and expire refuses the table.
"""

from support.commands import build_append, run_checked, run_command
from support.nodes import BUCKET, put_object
from support.proxy import LISTING_PATTERN, WAREHOUSE_URL, ProxiedStore
from support.releases import build_release
from support.scenario import IS_CONTROL, require_setup

launcher = build_release("0.1.0", is_trigger=False)
store = ProxiedStore()
client = store.node.create_s3_client()
table = f"{WAREHOUSE_URL}/invoices"
pointer_key = f"{table}/metadata/version-hint.text".removeprefix(f"s3://{BUCKET}/")


def read_pointer() -> bytes:
    return bytes(client.get_object(Bucket=BUCKET, Key=pointer_key)["Body"].read())


pointers = []
for night in (1, 2, 3):
    arguments = build_append(table, night)
    run_checked(*arguments, environment=store.environment, launcher=launcher)
    pointers.append(read_pointer())
put_object(client, pointer_key, pointers[1])
if not IS_CONTROL:
    store.failing_pattern = LISTING_PATTERN + ".*metadata"
outcome = run_command(
    "expire",
    "--table",
    table,
    "--older-than",
    0,
    "--retain-last",
    1,
    environment={**store.environment, "STAGEWRITE_S3_RETRY_TIMEOUT_MS": "200"},
)
assert read_pointer() == pointers[1], f"expire updates the restored pointer: {outcome}"
require_setup(outcome.exit_code in (5, 7), f"expire has {outcome}")
