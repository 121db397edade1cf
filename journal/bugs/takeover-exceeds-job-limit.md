# A takeover admitted twice the limit of jobs

**Found by** reading the code.

**Symptom.** While a new coordinator loaded 256 jobs, it admitted 256 more. A refusal at the limit had HTTP status 500.

**Cause.** The count omitted jobs that were being loaded, and the refusal had no type of its own.

**Fix.** Every active job counts, and the refusal has status 429.

**Test.** `JobLimitTest.jobsThatATakeoverStillLoadsCountTowardsTheLimit`.

**At the limit.** One loaded machine ran two coordinators, two workers of two slots and three store nodes, once, before this change. 200 concurrent appends to one table committed in 98 s,
300 submissions for 300 tables in 13 s, and 300 appends to one new table in 73 s. None failed, no coordinator took over, and the two shared tables had each job's rows once.
The commits of one table raced and backed off for up to 8 s. The coordinator now [queues them](commits-of-one-table-race.md).
