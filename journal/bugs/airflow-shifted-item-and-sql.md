# A mapped append doubled an item after its SQL had changed

**Found** as a known issue.

**Symptom.** A clear added an item and changed the SQL. The new last index appended an item that another index had published.

**Cause.** Indexes were compared by the hash of all options.

**Fix.** `compare` names the options that differ. Two indexes have the same item if they differ only in options that change no row, or in SQL
that is the same for every index. The operator decides that from the template's variables.

**Cost.** A comparison with other options reads the job's plan. After a change of SQL that also renames every input and parameter of the item,
an unpublished index is refused beside a published one.

**Open.** An item may be part of the SQL. Then `[q1]` followed by `[q1, q2]`, and `[q1]` followed by `[q0', q1']`, give index 1 the same
evidence: a committed job with other SQL. Rendering the other indexes' templates would tell them apart, but would also refuse the clear of one
failed index after a correction. An expired version has no plan to compare.

**Test.** `test_refuses_shifted_item_of_changed_query` in `python/tests/test_scheduling.py` had two versions without the fix; its last case is
expected to fail. `test_clear_after_edits_and_recreated_run` runs it in Airflow.
