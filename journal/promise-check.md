# Checking the promises against a recorded history

The simulation runs `core` alone, and the store has its own linearizability test. Neither shows that the assembled product keeps
[its promises](../docs/guarantees.md), so this check uses only what clients send and receive.

## Design

- The checker takes from the product only which job has which version. It computes each version's rows by applying the jobs in order,
  from a Java form of each query. Comparing with `verify --rerun` was rejected, because it shares the engine and the input code.
- A read is recorded as a row count and a sum of row hashes for each job and partition, so a failure says whether rows are foreign,
  missing or changed.
- A job's base version is not taken from its plan. The client reads the pointer after the job is reported as running, which bounds it.
- Expiry runs with `--older-than 0`, so a reader may lose a file legitimately. It then reads the pointer again, and the loss is a
  violation if its version is still retained.
