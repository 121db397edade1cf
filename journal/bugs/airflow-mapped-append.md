# A cleared, mapped append omitted one file and doubled another

**Found by** an independent tester (a model) of the clients.

**Symptom.** A late file shifted the map indexes. Every task succeeded.

**Cause.** `publish_once` reported a committed job without comparing its options, and the new last index had no job.

**Fix.** A committed job is submitted again, which refuses other options. Before a mapped task writes, it compares its query with the jobs of the other indexes, and fails on an equal one. Job ids made from the options were rejected: a corrected query would append again. Cost: about two requests for each other index.

**Test.** `test_refuses_other_options_after_committed_append` and `test_refuses_query_of_shifted_map_index` in `python/tests/test_scheduling.py`. `test_clear_after_commit` expected success for other SQL after a committed append, which is this bug; it now repeats the same SQL.
