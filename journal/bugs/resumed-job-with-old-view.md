# A resumed job published the rows of a replaced view

**Found** by an independent tester (a model).

**Symptom.** A view was corrected while a job ran, and its Airflow task was cleared. The task succeeded with the old view's rows. So did `run` and HTTP.

**Cause.** A repeated submission compared the options, which have only the user's text, and the pinned tables.

**Fix.** The inventory has a digest of each view and macro that the plan expanded. Resuming, attaching, `compare` and repeating a committed id read those
records again. A finished statement of a script is exempt, because the script itself may replace its views, and so is a job that a successor adopts.
Expanding the SQL again would need an engine in the coordinator. A digest in the options would make `--restart` refuse the corrected view.

**Cost.** A repeated submission reads the inventory once more, and one record for each definition. A plan of 0.4.0 has no digests, and resumes as before.

**Test.** `ChangedDefinitionTest` and `test_cleared_task_reads_the_corrected_view`.
