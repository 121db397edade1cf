# The baseline commit

Commit `2cad5a7` is the first at which the main job ran on a multi-process cluster. Later
versions are measured against it.

`bin/benchmark reference`: 32 files, one store node, one coordinator, one worker process with 8 slots
pinned to 8 cores of a 32-core AMD EPYC VM, JDK 17, 2 replayed batches. Every run gave 44,029,389 rows
and a sum of 43,197,990,325.84, in 1,035 MB.

| Run | Wall s | Worker CPU s | Store CPU s | Commit ms |
|---|---|---|---|---|
| Warm-up | 14.85 | 80.6 | 16.3 | 140 |
| 1 | 9.66 | 65.5 | 10.6 | 86 |
| 2 | 9.87 | 65.6 | 8.3 | 54 |
| 3 | 9.09 | 58.2 | 8.7 | 66 |

Nothing is tuned beyond DuckDB's writer options. A slot fetches, computes and uploads in sequence, the
SDK hashes each payload with SHA-256, scratch files are on disk, and 34 attempts on 8 slots take five
rounds. The baseline writes no column statistics and its store has one replica, so later versions do more work.
