# Recovering from lost workers

## Problem

After 59 of 599 workers were lost, the first consumer finished 100 s later ([wide-exchange](wide-exchange.md)). Each reader found each dead worker by
its own timeout, discarded what it had fetched, and read a hint and a record for each lost object. Then every consumer read every replacement from the store.

## Design

| Decision | Reason |
|---|---|
| The coordinator starts the recomputation | It learns of a loss first, also while no consumer runs |
| A declared loss can be withdrawn | So a closed connection can count at once, and a successor waits only 2 s for registrations |
| Replacements travel in the coordinator's messages | A hint lists every segment. If those equal the record's, a reader needs only the location. |
| The first replacement stays on a worker | In the store, a tenth of the objects would cost as many requests as all others. A second is replicated, which bounds the work. |
| A blocked consumer fails, and its worker keeps the file | Waiting inside the attempt would need a third state in slot accounting, speculation and adoption |
| Blocked consumers stop their stage only on their worker | Before, one stopped it everywhere |
| An open port triples the timeout | The kernel accepts connections for a process that gets no CPU time, and the coordinator reports paused workers |

## Which stages are reproducible

The two largest exchanges of a deduplication, join and partitioned write were replicated, because the deduplication numbers rows, and one order-sensitive operator made every
join of the job `NONE`. Order sensitivity now follows the edges of the graph, and numbering the rows of input files is no choice. The price is that both
exchanges stay on the disks until the job ends, and that a loss recomputes a part of both.

Following chains of losses also showed that a row-local stage over a `SAME_ROWS` source was `SAME_ORDER`. Losing both could have restarted it.

## Measurements

A join and a window over 24 million rows ran on 10 worker processes that shared 8 cores with other load. The faults came after the join, whose inputs were
lost too. There were two runs of each, and all gave one checksum. The variation is as large as most differences.

| Fault | Before, s | After, s |
|---|---|---|
| None | 5.5, 7.0 | 7.6, 6.9 |
| 2 workers killed and replaced | 7.2, 9.7 | 8.7, 8.2 |
| The coordinator too | 10.9, 16.0 | 11.9, 12.3 |
| 2 workers paused | 15.8, 17.8 | 14.2, 14.9 |

A deduplication, join and partitioned write of 78 million rows on 6 such workers took 52 s. It took 67 s with 2 workers killed, 72 s with the
coordinator too, and 110 s with a worker killed every 8 s. Each ran once, with the same checksum and no restart of a stage.

## Not built

- **Fetching before the producer stage ends.** A consumer's partitions come from the stage record, which needs all producers' sizes (rule 12).
- **Keeping the lease during store overload.** To a standby, a holder that cannot write for 2.5 s looks like one that is cut off from the store. A longer
  timeout would slow that failover, and a needless takeover repeats no batch.
- **Reproducible ranking of whole rows.** Breaking ties by position would lengthen every sort key.
- **`SAME_ROWS` before a range exchange.** The partition of a frequent key depends on the row's position.
