# Joins and repeated keys on the heap

## Problem

DuckDB's hash join took 40 to 50 ns for each probe row and 30 ns for each build row, in passes of a few hundred thousand
rows. That was 35% of `changes_since_yesterday`. In `events_with_shipments`, the join, the sort that clusters its output and
the copy of its result were 37%. A deduplication spent 15% on an aggregate and a semi-join that only find the 3% of keys that repeat.

## Options

- **Dense keys for DuckDB's perfect hash join.** With [key periods](key-periods.md) alone the join's time did not change
  (1.00 and 1.03 s in `carrier_on_time_rate`), and the profile still showed the ordinary hash table.
- **Grouping the probe rows by hash in the reader,** an earlier prototype, removes the sort but keeps the join: 0.84 on `events_with_shipments`.
- **A join of the decoded columns** was chosen. The reader has them in arrays anyway. A table of row indexes finds the matches,
  a counting sort by the match clusters them, and each output column is one gather. If the stage only selects columns, the rows go to
  the Parquet encoder without a query.

The plan keeps its SQL. A hint has the same query over a view of the joined rows, and a batch uses it if the text of its SQL still
contains the original. So a later step that rewrites the SQL turns the hint off, and cannot make it stale. A pass whose build side
exceeds the heap's share, or that has a list, is joined by DuckDB.

At first the deduplication needed no other SQL. The reader dropped rows whose key is unique, and the same aggregate and semi-join saw the rest.

## Results

Scale 0.2, one worker of 6 slots, three alternating runs on a loaded machine, with key periods. Every result was checked. The new
build also had a faster scan, so the table has the compute time of the stage that changed, from the last run, beside the job's.

| Query | Stage, s | Job, CPU s |
|---|---|---|
| `changes_since_yesterday` | 6.1 to 2.0 | 14.1 (13.2 to 15.2) to 9.4 (9.2 to 9.8) |
| `events_with_shipments` | 15.9 to 7.5 | 28.0 (25.8 to 29.8) to 17.2 (15.7 to 17.5) |
| `carrier_on_time_rate` | 1.4 to 1.0 | 5.7 to 6.6, as the first job of new processes |
| `deduplicate_events` | 7.6 to 3.9 | Not separable |

## Large partitions

In a run of 108 GB on 64 workers, ranking 20 GB of keys took longer than scanning them. A partition had 6.6 million rows, so each
batch first [refined](refined-partitions.md) it into passes of 100,000. Four partitions of 25 million events reproduced that on one
machine. A third of the stage was the refinement, and a fifth was two statements that each pass prepared.

- **Repeated keys stream.** Two Bloom filters of 3 bytes a row replace the decoded rows and their hash table, the keys are read
  twice, and the query loses its aggregate and semi-join. A pass may have 20 million rows.
- **The first filter was slower** than the table on `deduplicate_events`: 2.6 CPU s against 2.2, of which 1.1 were insertions, since
  it scattered clustered keys. Consecutive keys now share words, and a separate loop loads the words first.
- **A join is not refined** if its build side fits the heap and no other operator of the stage holds rows. Its gathers then miss the
  cache (1.5 s against 0.6), which still costs less than writing both sides again.
- **The vector of hashes** is allocated without a query, which took 1 ms for each pass.

CPU seconds of the stage in one profiled run each, on a loaded machine. Every result was checked.

| Stage | Before | After |
|---|---|---|
| Ranking, partitions of 6 million rows | 3.1 | 0.9 |
| Join, partitions of 6 million rows | 3.1 | 2.3 |
| Ranking of `deduplicate_events` at scale 0.2 | 2.2 | 1.9 |

The guess that broadcast hash tables matter in the suite was wrong again: building them is under 1% of `monthly_statements`, and probing them 4%.
