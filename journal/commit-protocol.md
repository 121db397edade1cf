# Commit protocol

## Problem

Batches arrive at least once, zombies write for hours, listings are stale, and any response can be lost. Each batch must be published
exactly once. docs/protocol.md has the resulting rules.

## What other writers taught

| Writer | Behaviour | Taken from it |
|---|---|---|
| Iceberg on Spark | File records return to the driver's memory; by default two racing overwrites both succeed | Records go to the store under a key derived from the batch. An overwrite checks its base. |
| S3A magic committer | A later attempt overwrites the task's record | Records are create-only, so a manifest can be written early. |
| Iceberg on Flink | The idempotency key lives in snapshot summaries, and expires with them | A job's state is never deleted, and expiry finalizes it first. |
| Delta Lake, Hudi, ClickHouse | Each had a bug in which a writer took its own resent commit for a conflict | Every refused write is read back. |
| Iceberg | "Not in the history" is not "failed", because the request may land late | The intent is stored, and the resolver sends the same update. Once that is answered, no copy can apply. |

## Options

A pointer update with no intent saves one round trip of three. An abort and a delayed update can then both succeed; the Spin model finds
that violation. Leases would need clocks for safety. Both were rejected without being built.

## Defects found in the first version

- Only the schema was compared at commit. Two racing creators could both use spec id 0 for different partitioning.
- `addFragment` accepted a record of another job or generation.
- A file written after `stageFragment` was silently left out.
- A committer failed if expiry and cleanup deleted the manifest list of the head that it had just read. It now retries on the new head.
- Resuming a job failed if cleanup deleted the plan between the two reads. It now reports the outcome.

The tests run a rival, a cleanup or a crash at every request of a commit, one request at a time.
