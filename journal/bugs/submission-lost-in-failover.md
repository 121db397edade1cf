# A client got the outcome of another submission

**Found by** an independent tester (a model) that checked histories of client requests, and by another of the clients.

**Symptom.** After a takeover during planning, `run --restart` exited 0 with the old plan's rows. Other SQL under a committed id exited 0 and wrote nothing, and `run` after `--no-commit` exited 0 with `staged`.

**Cause.** `submit` answers before anything is stored, and `progress` named only the table and the job id.

**Fix.** Each submission has a random `submissionId`, which `progress` takes. The registry lists the ids of a running job. A coordinator answers `NOT_RUNNING` for an id that it does not know, and the client resends. Resending after every takeover would discard the work of a restarted job. Cost: coordinators must be upgraded before their clients.

**Test.** `SubmissionOutcomeTest.resendsRestartThatFailoverLost` and `refusesOtherSqlThatFailoverLost`; `keepsPlanOfRestartAcrossFailover` covers the resend. `ClusterSimulationTest.givesEachSubmissionItsOwnOutcome` mixes restarts, aborts, `--no-commit` and other SQL with faults.
