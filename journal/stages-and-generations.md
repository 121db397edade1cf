# Stages, generations and record formats

## Problem

Plans had two fixed stages, and one format version covered every record. A plan with an unknown property ran and committed. One flipped
bit in a fragment record hid 50 rows, and a truncated range manifest published 10 of 1,010. A job whose CSV input had been replaced
published the old rate, and nothing could redo a job under its id.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Generation | A random 53-bit integer | A counter, as in the model. It starts again when a state is lost, restored or dropped, and a zombie's record would then count for the new plan. |
| Checksum | CRC32C over the bytes of `value`, at a fixed position | A checksum over parsed JSON needs a canonical form and a second encoding of each of 250,000 records. |
| Sparse indexes | Bit sets, with at most 100 million reserved indexes (12.5 MB) | A map for each stage would have changed `getMissingIndexes` of the Java API. |
| Changed inputs | An inventory beside the plan | The plan's batches name neither pruned files nor the ETags of CSV files. A pruned file can be replaced by one with matching rows. |
| `--restart` with other options | Refused | The first client would be told that its query was committed. |
| `openJob` on a used id | Calls the planner and compares | A hash in the state would differ whenever another job widens the table. |

## Wrong guesses

- A range record was taken as proof that its files exist. A test that deleted a staged file after its range was recorded published a
  version without it. A successor now checks the files again. One HEAD each would be 250,000 requests, so it lists the 256 prefixes
  and sends a HEAD only for what the listing lacks: under 100 requests for 1,000 files in the test.
- Rule 15 as modelled releases a stage once its consumers are complete. A consumer with no batches is complete at once, although its own
  consumer may read the same data in its stead. Such a stage now passes the need on.
