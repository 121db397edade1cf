# A write of a killed dbt committed later

**Found** by an independent tester (a model).

**Symptom.** The retry of a killed append doubled its day. An append was rebased over an interrupted full refresh with the same data.

**Cause.** A job commits without its client. An append with a `job_id` read the build id before it started, and never again.

**Fix.** Every write is staged, and committed by a second request. Before that request, an append compares the build id. It does so again after the commit, and fails if a build came between. Making the append read its table would close that last interval, but would make parallel backfills conflict and change the SQL of the ids of 0.4.0. Ctrl-C aborts the running jobs, and an aborted id can be repeated. A table that 0.4.0 built keeps its build id.

**Cost.** A second submission for each write, which runs stored checks again. The job of a killed dbt stays open until its deadline.

**Test.** `test_interrupted_append_publishes_nothing`, `test_append_is_refused_after_a_concurrent_build` and `test_job_id_appends_to_a_build_of_release_040`.
