# Comparing the inputs of a committed job id

`run` under a committed id succeeded although its input file had been refilled, so the new rows were skipped. The job's inventory of its inputs now decides.

- Keeping the inventory below `_jobs` would make every `gc` list every job that ever committed. Writing a second copy at submit would delay every job. So `gc` moves
  it next to the state when it deletes the plan.
- The snapshot id of a table input is not enough, because that snapshot expires. The inventory has a 64-bit hash of each file that the scans select.
- A compaction is recognized by the operation of its snapshot. If the snapshots in between have expired, it looks like an overwrite, and the id is refused.
  That refusal names the published version and loses nothing.
