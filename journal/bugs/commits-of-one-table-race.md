# The commits of one table raced on their coordinator

- **Found by:** the project, [at the limit of jobs](takeover-exceeds-job-limit.md).
- **Symptom:** 200 concurrent appends to one table took 98 s.
- **Cause:** Every staged job wrote a version on the same head. One won, and the others backed off for up to 8 s and wrote theirs again.
- **Fix:** `CommitQueue` runs one commit of a table at a time, without a thread for those that wait. After 2 s the next starts beside it, so a stalled request or a large check costs the others 2 s once.
  A job that has waited discards what it read ahead. If it requires its client, it accepts a poll of the last 500 ms, as a retry does; otherwise each would hold the queue until its next poll.
- **Cost:** A job behind N slow commits waits up to 2N s. Other processes, such as Spark drivers, still race with the coordinator.
- **Test:** `CommitQueueTest`.

One coordinator, one store node and one worker of four slots ran on a shared machine with a load average of 64 to 151, so the times are noisy. The versions alternated four times, and every table had each job's row once.

| Workload | Before | After |
|---|---|---|
| 200 appends at once | 60, 122, 64, 71 s | 30, 67, 54, 28 s |
| 64 appends from 8 clients, with `requiresClient` | 13, 20, 19, 15 s | 10, 12, 10, 5 s |
| One append at a time, median of 40 | 272, 496, 378, 314 ms | 305, 556, 385, 271 ms |

A single job sends the same requests as before. A queued commit still takes its round trips and rewrites the table's metadata; joining several jobs in one pointer update would change the protocol.
