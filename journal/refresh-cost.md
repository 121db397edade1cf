# The cost of a refresh on its worst nights

**Problem.** No refresh should cost more than 120% of a full run. Three cases did. All figures are for 365 days and 5 GB, on one worker with
8 cores of a busy machine. Each is one run unless a range is given.

## Scattered keys

New revisions of 0.01% of all events are a small file, so the estimate by bytes chose a refresh, whose scans could skip nothing.

| Query | Before: CPU, bytes read | After |
|---|---|---|
| `deduplicate_events` | 97%, 205% | 88%, 100% |
| `events_with_shipments` | 59%, 190% | 101%, 99% |
| `monthly_statements` | 186%, 100% | 99%, 100% |
| `carrier_on_time_rate` | 154%, 56% | 96%, 100% |
| `priced_deliveries` | 62%, 143% | 105%, 100% |
| `shipment_milestones` | 44%, 146% | 95%, 100% |

The planner now compares the bounds of the changed row groups with those of 64 sampled files. If they overlap more than a tenth, it reads the column
from the widest row groups, up to a million values, and tests the same 256 ranges that the scans would use. One very late row so stays a refresh.
Three of these queries now take more CPU time than their refresh did; the rule counts bytes.

Restarting the job in full once its keys are known was not built. Every scheduler, also a user's own, would have to plan again.
The sample misses scattered rows that are spread thinly over thousands of changed row groups.

The first version also used shares below a tenth. Their sampling error made `events_with_shipments` choose `event_time` as its key, which wrote
2.9%, 3.8% and 4.6% of the table on three nights, against 2.2% to 2.8%. Such shares now count as 0.

The sample was first read only for a column whose row groups overlap by at most a quarter. With 40 days of history, late rows made them overlap by more,
but by less than the half at which a refresh is refused. `deduplicate_events` then refreshed the scattered keys, and read 255% of a full run's bytes. The
two limits are now one, and only the share beyond the overlap counts, since the estimate already has that.

## Large CSV feeds

A refresh is full if an unchanged CSV file is read with other value formats. The plan states those only for sampled files, and each new file
moves the sample of a feed above 256 MB. So a file that entered or left the sample counted as changed: on a feed of 480 MB, all ten queries that read it
ran in full on the sixth night. The planner now reads the head of such a file, as a worker would, and compares the formats that apply.

## A full run that seemed to read 171% to 179%

On the nights when `changes_since_yesterday` chose a full run, one run of the benchmark counted that much of a plain full run's bytes. We suspected the
planner's sample, and could not reproduce it. Each figure is one run.

| Input | Plain full run, MB | Full run chosen by `--incremental`, MB |
|---|---|---|
| The benchmark with 40 days of 20,000 shipments | 35.8 | 31.9 to 34.5 on seven nights |
| Two versions of 40 million rows in 16 files | 261.3 | 259.0 to 261.5 on three nights |
| The first input, with `--exchange single-copy` | 71.1 | 69.2 and 70.0 |

The benchmark counts every byte that the store sends. A worker with less than 16 GiB of free disk [moves its exchange to the store](../docs/exchange.md#copies),
and the last row shows what that does to this query, with or without `--incremental`. That is the likely cause, but the logs of that run are gone, and it was
not repeated at 365 days.

## Stored keys for chains

Each refresh stored its keys, so that the next table could skip copied rows without comparing them. Three nights of `changes_since_yesterday` took 4.9, 7.4
and 7.3 CPU seconds with them, and 3.9, 6.2 and 6.5 without. The run with keys came first, in a newer process; an earlier one took 3.4, 5.4 and 5.4. Decoding the
rewritten files is the main cost either way. With no clear gain, the keys cost a stage in every refresh and trust in another table's plan, so they
were deleted. Commit ca04d692 has the code.

## The first run with partial aggregates

We suspected the extra grouping key, and the cause was its type. A file's constant reaches the scan as text, so an integer chunk id was cast for each row, and
the scan could not aggregate. Renaming a derived scan also dropped its fast paths. Keeping them changed nothing by itself: `top_customers` took 183% to 231% and
`quality_summary` 161% to 204%. With a text id they take 99% to 122% and 100% to 101%.

## Late rows and a chain of tables

A report said that the rule chose full runs for seven of eight tables on a night with 0.3% new rows and a few late ones, and suspected that it ignores the table's rewrite. It does count that, on both sides.
A chain of four copy-on-write tables over 3 million events showed the same choice. The first table was refreshed, but five late rows lay in all five of its files, so it rewrote them. Its reader then had
every row both removed and added. For that reader, `--incremental=required` took 18 CPU seconds, against 11 for the full run that the rule chose (one run each, with the JVM's start), and wrote the same 69 MB.
So the rule was not changed. A cheaper chain needs the changed rows of a rewritten file, which the stored keys above gave without a clear gain.
