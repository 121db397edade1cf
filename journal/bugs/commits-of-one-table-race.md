# The commits of one table raced on their coordinator

- **Found by:** the project, [at the limit of jobs](takeover-exceeds-job-limit.md).
- **Symptom:** 200 concurrent appends to one table took 98 s.
- **Cause:** Every staged job wrote a version on the same head. One won, and the others backed off for up to 8 s and wrote theirs again.
- **Fix:** `CommitQueue` runs one commit of a table at a time, without a thread for those that wait. After 2 s the next starts beside it, so a stalled request or a large check costs the others 2 s once.
  A job that has waited discards what it read ahead. If it requires its client, it accepts a poll of the last 500 ms, as a retry does; otherwise each would hold the queue until its next poll.
- **Cost:** A job behind N slow commits waits up to 2N s. Other processes, such as Spark drivers, still race with the coordinator.
- **Test:** `CommitQueueTest`.
