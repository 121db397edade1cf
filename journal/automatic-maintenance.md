# Automatic maintenance

| Question | Options | Choice |
|---|---|---|
| Which tables? | A stored registry needs a format, and misses tables that Spark writes. A walk of the whole warehouse lists every input directory | The tables that the cluster wrote, and an hourly walk of two levels. Nothing is stored |
| When to compact? | After each commit, an append a minute rewrites a 500 MB file 1,440 times a day, and five days of versions retain 3.6 TB (calculated). A fixed interval is too long for one table and too short for another | When it rewrites at most four times the added bytes, or after a week. A day, the first choice, rewrote every file with a deletion vector each night |
| How does it yield? | A lock on the table would hold up submissions, and does not survive a failover | Stage, look for open jobs, commit. A job that loses in the remaining window is restarted by its coordinator |
| What does expiry keep? | An age floor at the oldest submission misses time travel | The snapshots in open jobs' inventories, and all from the oldest base version on |

A resent `rollback` could undo a commit that came between the two requests, so the HTTP operation needs the base version.
