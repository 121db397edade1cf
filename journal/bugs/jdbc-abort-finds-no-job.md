# `job abort` found no job after SQL state 08007

- **Found by:** an independent tester (a model), in 4 of 21 unknown outcomes under failovers.
- **Symptom:** The documented `job abort` answered "has no job", and the manual did not say what that meant.
- **Cause:** One call planned, staged and committed, so it could fail before the job was stored. A coordinator that had not noticed the lost connection could then still commit, after the abort and beside a repetition (by reading; the tester saw no doubled row).
- **Fix:** The driver stages in one call and commits in another. A failure of the first publishes nothing, and before the second the job is stored. It also runs the statements of a batch itself, so an error names the right job.
- **Options:** An abort that stores a state for an unknown id would also accept a misspelt one.
- **Cost:** Three more round trips for each write. A statement without a job, such as `DROP`, still has no outcome to ask for.
- **Test:** `LostClientTest.writeOfAClientThatIsLostUnnoticedIsOnlyStaged`.
