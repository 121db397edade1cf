# The commits of one table raced on their coordinator

- **Found by:** the project, [at the limit of jobs](takeover-exceeds-job-limit.md).
- **Symptom:** 200 concurrent appends to one table took 98 s.
- **Cause:** Every staged job wrote a version on the same head. One won, and the others backed off for up to 8 s and wrote theirs again.
- **Fix:** `CommitQueue` runs one commit of a table at a time, without a thread for those that wait. After 2 s the next starts beside it, so a stalled request or a large check costs the others 2 s once.
  A job that has waited discards what it read ahead. If it requires its client, it accepts a poll of the last 500 ms, as a retry does; otherwise each would hold the queue until its next poll.
- **Regression:** At first each slow commit had its own 2 s. An independent tester (a model) queued 20 jobs whose clients had gone, and a healthy append behind them passed its timeout of 20 s. The second timeout of a queue now starts all its commits.
- **Cost:** A job waits up to 4 s for slow commits. Two slow ones in a burst bring the race back.
- **What remains:** Other processes, such as Spark drivers, still race with the coordinator, and can starve while it commits without a pause. The tester saw that in three of four runs, with and without the queue (`CommitStarvationTest`). No conditional update gives a loser precedence, so a fix needs a stored reservation.
- **Test:** `CommitQueueTest`.

One coordinator, one store node and one worker of four slots ran on a shared machine with a load average of 64 to 151, so the times are noisy. The versions alternated four times, and every table had each job's row once.

| Workload | Before | After |
|---|---|---|
| 200 appends at once | 60, 122, 64, 71 s | 30, 67, 54, 28 s |
| 64 appends from 8 clients, with `requiresClient` | 13, 20, 19, 15 s | 10, 12, 10, 5 s |
| One append at a time, median of 40 | 272, 496, 378, 314 ms | 305, 556, 385, 271 ms |

A single job sends the same requests as before. A queued commit still takes its round trips and rewrites the table's metadata; joining several jobs in one pointer update would change the protocol.
