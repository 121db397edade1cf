# Rebasing jobs that replace single files

## Problem

An upsert, delete or compaction reads files of its base and removes some. If the table moves meanwhile, the job must give the rows that
it would give on the head, or be refused. Its base may have expired, and a rollback restores rows without adding a snapshot.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What changed | The head's files against a list in the plan | Sequence numbers above the base's miss a rollback. The model and the simulation both find the wrong rows. |
| Who lists the files | `core`, with Iceberg's scan, at open and at commit | A producer's own list could differ from the committer's in pruning or in matching delete files. |
| An upsert's keys | The key bounds of its staged files, read only after a race | Storing the keys takes space in proportion to the result. The bounds also cover copied rows, so some harmless races are refused. |
| Lost rows | The committer compares the staged rows with the unmatched rows of the removed files | The producer alone would be trusted with every row that it copies. Only an upper bound holds when the table has delete files. |
