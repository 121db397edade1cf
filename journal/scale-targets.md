# The scale targets that one machine can show

These jobs ran at commit `70eeae93`, on real processes with one store node and one coordinator. All shared 8 cores of a machine whose load average was about 150, so wall times are noisy,
and a lost worker's cores went to the others. Every result had DuckDB's row count and hash sum. The input was 40 million rows (1.1 GB), and for joins 16 million more (0.35 GB).

## Hot keys

The targets are no batch above three times the median, and 25% more time than uniform keys. Two workers had 12 slots each. One key, or NULL in the full join, had 30% of the rows. Each job ran once.

| Query | Largest batch over the median, in the worst stage | Uniform; hot, s | Workers' CPU, s | Time target |
|---|---|---|---|---|
| Inner join | 1.5 | 17.8; 20.9 | 46; 51 | Met |
| Left join, hot on its optional side | 1.4 | 17.0; 16.1 | 41; 42 | Met |
| Full join | 1.4 | 12.2; 16.5 | 35; 45 | Missed; an [earlier series](../docs/hot-keys.md#cost) of three met it |
| Deduplication | 1.4 | 13.3; 12.2 | 39; 34 | Met |
| `lag` | 1.5 | 7.0; 10.2 | 34; 49 | Missed |
| Running sum | 1.5 | 6.8; 8.9 | 36; 45 | Missed |
| `median` | 1.3 | 5.2; 6.2 | 15; 21 | Met in time, with 40% more CPU |

Hot windows still pass a second exchange, which is most of their extra cost.

## Lost and slow workers

Twelve workers of one slot and 1.2 GB ran a join and then an aggregate, through exchanges of 1.0 and 1.2 GB. A lost worker was replaced after 15 s. Each line follows the one above on the same cluster.

| Fault | Seconds | Workers' CPU, s | Batches recomputed, of about 168 |
|---|---|---|---|
| None | 16.7 | 90 | 0 |
| Three lost one by one, one with notice | 20.9 | 105 | 20 |
| Four killed in the last stage | 20.1 | 116 | 67 |
| Six given notice; each left within 3.5 s | 21.2 | 119 | 0 |
| One worker runs for a tenth of the time | 18.7 | 115 | 0 |
| None | 11.7 | 68 | 0 |
| Three lost one by one, two with notice | 13.6 | 75 | 6 |
| One worker runs for a tenth of the time | 16.1 | 97 | 0 |

The target of 10% more time is missed for both the lost and the slow workers. In a job this short, a replacement arrives at or after the end.
The noise is as large as these differences: a later run without faults took 38.8 s and 141 CPU seconds.

A direct exchange misses the target that only unfinished batches run again. A [merged](../docs/merged-exchanges.md) one meets it: with `stagewrite.size-scale=1000` and `--batch-size 25MB`,
four kills in the last stage repeated 9 running batches and recomputed none.

## Disks and plans

A join's exchange of 1.93 GB committed on two workers with disks of 252 MB each, and a sort's of 1.37 GB with 241 MB each. No attempt failed.

`dry-run --unordered-ids --stages` decided all 13 nightly queries at 40 TB in a heap of 2 GB, with no batch above 480 MB. At 400 TB, `events_with_shipments` and `deduplicate_events` had the same limit in a heap of 4 GB.
The other queries were not decided at that size. The disk and plan runs had the commit's memory shares, but not yet its check of resident memory.
