# One of two concurrent runs of a script failed

- **Found by:** an independent tester (a model), in the fix of [a repeated statement](repeated-statement-taken-for-poll.md). No release has it on one coordinator.
- **Symptom:** Of two `sql --job-id X` commands, one exited with code 2: "already running with other options" in 11 of 12 rounds with a later `DROP TABLE`, or "View v already exists". The rows were right.
- **Cause:** The clients had shared one runner, and now each has its own. Before a `DROP TABLE` a runner stages its job and then commits it, and the coordinator refuses one step while the other runner's other step runs.
  A runner also reported a failure of its planning, although the other had applied the statement since it read the script's record.
- **Fix:** After the first refusal, the runner waits for the other submission and starts the statement again. After any other failure it reads the record, and starts again if the statement has finished or has its change recorded since.
  Each retry equals a later arrival of the client, so it makes the same comparisons.
- **Options:** Running identical statements one after another would hide the progress from the second client, and delay its `--restart`. Attaching a staging submission to a committing job would break the promise of `--no-commit`.
- **Tests:** `RepeatedSubmissionTest.statementThatAnotherRunnerAppliesDuringItsPlanningSucceeds` and `runnerThatStagesBeforeADropWaitsForTheCommitOfAnother`.
