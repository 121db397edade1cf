# An aborted statement blocked its script

- **Found by:** the project.
- **Symptom:** After `job abort`, or `gc` after seven days, the script exited 7 for ever. A new id repeated its earlier writes.
- **Cause:** A statement had one job id, and ABORTED is final.
- **Fix:** The statement runs as `ID-N.attempt2` if its submission has `ID-N` in `replacedJobIds` and that job is ABORTED. A client with `--restart` fills that list once, before its first
  statement, from the operation `aborted-jobs`, which changes nothing. Every job in the list was thus aborted before the run did anything, and no resend can name a later abort.
  A successor exists only after its predecessor's abort, so at most one job of a statement commits. A digest stands for an id that is too long for the suffix.
- **Failed first:** `shouldRestart` alone replaced any aborted job. A resent poll then [published a job whose abort was confirmed](resent-restart-undoes-abort.md), and the suffix made long ids invalid.
- **Regression:** An independent tester (a model) deleted the state of a published `ID-N.attempt2`, and a repetition doubled its rows, because only states showed the successors. Before a statement runs or is
  confirmed, the head and the second copies are now searched for the next eight ids. Aborted jobs leave no other trace, so that search needs a bound; it misses a statement that was aborted nine times, and lost all those states and its script's record.
- **Rejected:** Reopening the aborted job, because cleanup and the coordinators rely on a final state. An attempt number in the script's record, which can be lost, and which a script without a warehouse lacks.
  Taking the id from the error of `sql`, which a run that began before the abort gets too.
- **Cost:** A few more reads of states, and one of the head, for each write of a script with several statements, and one more request for a restart. A script of one statement reads nothing more.
- **Tests:** `AbortedStatementTest`, which has both counterexamples, and `RepeatedSubmissionTest.restartOverHttpReplacesAnAbortedStatement`.
