# Passes over a batch's exchange partitions

## Problem

Consumers of an exchange took more CPU time than its producers. They spent it in DuckDB's hash tables and sorts, which held 3 to 10 million rows and missed the CPU cache.
Smaller batches would multiply requests and output files. Separately, `median` and ordered `list` fail at the memory limit instead of spilling.

## Decision

A batch fetches many small partitions, and runs its query once for each group of them. All passes feed one sink.

Seconds that the batches computed, producers + consumers, on a virtual machine with 8 slots; `bin/benchmark suite --scale 0.4`. These are single runs, and that machine
later varied by 25% between runs:

| Query | One pass; four partitions for each expected batch | Passes of 100,000 rows; about 512 partitions | Of 500,000 rows |
|---|---|---|---|
| `shipment_milestones` | 15.2 + 26.2 | 20.2 + 17.3 | 20.2 + 17.1 |
| `carrier_on_time_rate` | 7.1 + 4.7 | 7.4 + 3.7 | 7.6 + 5.1 |
| `events_with_shipments` | 24.5 + 77.1 | 32.7 + 70.9 | 33.7 + 74.5 |
| `aggregate_unordered` | 44.3 + 33.1, as the processes' first job | 37.9 + 21.3 | 37.7 + 23.3 |
| `deduplicate_unordered` | 43.5 + 100.3 | 41.7 + 77.2 | |

Consumers gained 8 to 36%, less than the halving that was expected. Producers first lost much of that to the larger partition count, and
[shorter runs](exchange-format.md#the-encoder) won part of it back. Unexpectedly, `events_with_shipments` wrote 1,849 MB in place of 3,153, probably because a pass keeps a
shipment's rows close together.

With 128 partitions in place of 512, producers took 9.0, 8.9 and 9.2 CPU s against 10.3, 10.9 and 10.0 for `aggregate_unordered` at scale 0.2, and 28.5 against 33.3 for
`deduplicate_events`. Consumers changed by less than 3% on average. Both variants ran at the same time on one loaded machine. Passes therefore ask for at most 128.

## More memory

After running out of memory, a batch first takes more passes, and then other slots' memory. Waiting for all of it would be safe, but would let one endless query stop every other job on the
worker. A batch therefore first held half of the slots and borrowed the idle ones, so a worker could exceed its engines' memory by half when new batches filled those slots.
Now it holds all that it uses, and the pool has one spare share in which other jobs continue. That costs each of 8 slots 11% of its memory, and each of 2 a third.
For the same reason, a stage of one batch uses idle cores without holding them.

## Tried again

After the writer had become faster, 512 partitions in place of 128 changed the geometric mean of three nightly queries from 1.862 to 1.861 s, and their CPU time from 10.0 to 10.7 s.
`DUCKDB_JE_MALLOC_CONF=dirty_decay_ms:10000,narenas:2` left that of five queries at 1.343 s, although clearing pages takes up to 17% of a join's or an aggregate's CPU time.
