# Checking that two scans number a split alike

## Problem

A deduplication and a join of wide rows refer to a row by its number in a split, and a later stage scans that split again. The two
stages can use different readers. Nothing checked that they agree, and a disagreement would drop or join the wrong rows silently.

## Options

- **Compare row counts.** A streaming query does not know how many rows it numbered, the count would need a way from one stage's
  records to another's batches, and it misses a change of order. Not built.
- **Check only the last position.** Files of DuckDB's writer have one page for each column chunk, so that decompresses about as
  much as checking all.
- **A fingerprint at every position** was chosen: one byte of the hash of the keys. The stage that ranks or joins has the keys
  anyway, so only the positions that return carry it.

It does not notice rows that the second scan lacks after the last row that it has.

## Cost

One worker of 6 slots on a loaded machine, two alternating runs, every result checked. `surcharges.sql` on 25 million events
exchanged 553 MB in place of 546, and took 25.9 to 26.2 CPU s against 23.4 to 25.5. `deduplicate_events` at scale 0.2 took 35.7 to
36.1 against 32.6 to 34.3, because its last stage bypasses the query, and the check reads the key once more. The
profile gave that 7% of the job. Such a stage has no filter, so unless the files have deletes it now checks every eighth split.
