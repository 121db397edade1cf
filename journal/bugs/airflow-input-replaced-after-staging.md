# A task failed if an input was replaced before its commit

**Found by** the developers (models), from a lead of an independent tester (a model). No release had it.

**Symptom.** A file was replaced after the job had read it. The task failed without using its retries.

**Cause.** The commit is a second submission, and a resumed job refuses a replaced input.

**Fix.** If the commit is refused and the inputs have changed, the task restarts the job once, with its commit.

**Cost.** The job is computed twice. A SIGKILL during the second computation does not prevent the commit.

**Test.** `test_publishes_input_that_was_replaced_after_staging` raised `InvalidInputError` without the fix.
