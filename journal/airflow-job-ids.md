# An Airflow append names its data

**Problem.** The operator derived job ids from the DAG, task, run and map index. None of them names the rows, so a rename or a shifted item got
an unused id. To recognize those, it searched removed tasks, analysed Jinja templates, compared options and inferred clears from `max_tries`.
Tests of a renamed DAG, a shifted item and a recreated run were still expected to fail.

**Options.**
- A digest of the query as the id. Two intended appends can have the same query, and an edit of the SQL would append again.
- Exactly the user's id. An aborted id is used up, so a clear after a failed check could never publish.
- The user's id, followed by `ID.attempt-N`. The next id is used only after the earlier job was aborted or rolled back.

**Decision.** The third. A task without an id must be repeatable, and also passes over committed jobs, so it never reports an earlier try's
version. That costs one more version after a lost acknowledgement, and one `explain` in each try to see whether the query reads its own table.

Equal options and inputs do not prove that an open job can succeed, since its base version may be outdated. A resumed job with a permanent error is
therefore replaced by a new one.

A run of an earlier release has ids of the old format. A new job is refused if one of them is committed and belongs to the same task and run
under any map index, or to the same run with the same options. A DAG that is also renamed cannot be recognized.
