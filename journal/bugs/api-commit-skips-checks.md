# The Java API's commit skipped a job's own checks

- **Found by:** an independent tester (a model), on the clients.
- **Symptom:** `new Committer(job).commitJob()` published a job whose `--check` fails.
- **Cause:** The committer knew a job's checks only from `setChecker`.
- **Fix:** It reads them from the plan, and refuses the job unless it has a checker.
- **Test:** `CorrectionSafetyTest.committerWithoutCheckerRefusesJobWithChecks`.
