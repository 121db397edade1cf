# A task that got SIGKILL during its checks still published

**Found** by an independent tester (a model).

**Symptom.** Airflow marked the task failed, and its job published 20 s later.

**Cause.** A requested commit needed no further sign of the task.

**Fix.** The task submits with `limits.requiresClient`. After the checks, and just before its intent, the committer waits for a new poll of a submission. A timeout on silence alone would leave an interval of that length, and aborting would let a paused coordinator destroy the work of a live task.

**Cost.** Up to 250 ms for each commit of Airflow. An attempt after a lost race accepts a poll of the last 500 ms, because concurrent writers would win during every wait. Other jobs are unchanged.

**Test.** `test_task_that_dies_after_its_commit_request_publishes_nothing`.
