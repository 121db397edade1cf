"""A node of 0.4.0 without free descriptors discards an intact replica beside upgraded peers.

It asks them only for the status that it also polls for elections, so they cannot refuse.
Control: it runs the current release.
"""

import resource

from support.nodes import create_stores, get_s3_status, start_nodes
from support.quota import VALUE
from support.releases import build_release
from support.scenario import require_setup, wait_until

stores = create_stores(3)
stores[2].launcher = build_release("0.4.0")
start_nodes(stores)
client = stores[0].create_s3_client()
resource.prlimit(stores[2].process.pid, resource.RLIMIT_NOFILE, (3, 1024))


def has_closed_replica() -> bool:
    """The replica closes when its log needs a new segment."""
    get_s3_status(client.put_object, Key="key", Body=VALUE)
    return stores[2].count_log_matches("the replica in") > 0


require_setup(wait_until(has_closed_replica), "no replica closed")
assert not wait_until(
    lambda: any(stores[2].directory.glob("groups/*/corrupt-replica")), 20
), "an intact replica was discarded"
