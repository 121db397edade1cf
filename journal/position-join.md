# Joining positions in place of wide rows

## Problem

A deduplication and join of 308 GB exchanged 254 GB of events, and the join then dropped three quarters of them. At a small scale,
the two stages around that exchange took 68% of the compute time. A stored byte cost about 34 ns to exchange, and 5 ns to scan.

## Options

- **A key filter** already drops probe rows whose key has no match. Here every key matches, and a condition on both sides drops the rows.
- **Only positions back, then the wide join of the survivors,** exchanges the build side twice and a quarter of the wide rows. Not built.
- **Positions and the build side's columns back** was chosen. No wide row is exchanged for the join, so it also pays without a condition
  if the build side's columns are narrow. After a deduplication it reuses the splits, and its matches replace the outranked positions.

It costs one more stage, and leaves the rows in input order. So the planner skips it if a later operator has the join's key, if a broadcast or
key filter is likely, or if the estimated bytes fall by less than a third. A scan that the other side's bounds prune is not numbered: such
rows may be skipped, but need not be, and two readers could disagree.

The exchange back to the splits has the split count as its [key period](key-periods.md), and up to one partition for each split. With a hash,
a split would read the matches of every split that collides with it.

## Results

33 million events and 4 million shipments, partitioned by day; one worker of 6 slots on a loaded machine, three alternating runs, each checked.

| | Exchanged MB | CPU s | Wall s |
|---|---|---|---|
| Wide rows | 1,256 | 44.7 (42.7 to 46.2) | 11.5 (10.9 to 11.6) |
| Positions | 717 | 36.5 (35.7 to 38.3) | 10.0 (8.8 to 10.0) |

## Attaching without a hash table

The attaching stage was then the largest. It decoded every row, and DuckDB joined them to the matches by hash. Now a batch sorts
its matches by their rank in a bitmap of the row numbers, the scan decodes only the rows in that bitmap, and a positional join
pairs the two. Repeated numbers, filters below the numbering, deletes and matches above the heap's share keep the hash join.

The first build gained nothing. The planner of a partitioned or sorted table printed the last stage's query again, so no hint
recognized it. That had also turned off the heap join and the UTC functions for all such tables. It now wraps the stored query,
unless that has an ORDER BY.

On 25 million events, with 6 slots on a loaded machine, the stage computed for 7.0 s in place of 8.8, and the job took 23.3 to
24.0 CPU s in place of 23.7 to 26.5 (two alternating runs). Half of what remains is zstd, and the layout's exchange.
