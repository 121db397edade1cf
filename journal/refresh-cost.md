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

## Stored keys for chains

Each refresh stored its keys, so that the next table could skip copied rows without comparing them. Three nights of `changes_since_yesterday` took 4.9, 7.4
and 7.3 CPU seconds with them, and 3.9, 6.2 and 6.5 without. The run with keys came first, in a newer process; an earlier one took 3.4, 5.4 and 5.4. Decoding the
rewritten files is the main cost either way. With no clear gain, the keys cost a stage in every refresh and trust in another table's plan, so they
were deleted. Commit ca04d692 has the code.

## The first run with partial aggregates

We suspected the extra grouping key, and the cause was its type. A file's constant reaches the scan as text, so an integer chunk id was cast for each row, and
the scan could not aggregate. Renaming a derived scan also dropped its fast paths. Keeping them changed nothing by itself: `top_customers` took 183% to 231% and
`quality_summary` 161% to 204%. With a text id they take 99% to 122% and 100% to 101%.
