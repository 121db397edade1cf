# A node of 0.4.0 discards its replica during an upgrade

This is [the bug of that release](store-errors-erase-replicas.md), for as long as one of its nodes runs. **No later release can prevent it.**

- The old node decides alone, once each peer's answer to `GET_STATUS` shows a log entry. It sends the same request for its recovery and its elections. A peer that withheld its entries there would let the old node forget an acknowledged write after any restart.
- The first steps of an upgrade leave groups with two or three old members, in which no new code takes part.

An upgraded node never gives up its own replica on the word of an old one, so the exposure shrinks with each step.

**Test.** `known-issues/old_store_node_discards_replica.py`, which is expected to fail.
