# A submission attached to a job whose plan it had not compared

- **Found by:** the project; it was a known issue.
- **Symptom:** A view was replaced while a job was planned. A second submission of the id succeeded with the old view's rows.
- **Cause:** The comparison was skipped during planning, on the assumption that the planner would still read the inputs. It may already have done so, which holds for files too.
- **Fix:** A submission attaches only to the job that it was compared with. During planning it gets `PLANNING`, and its client resends it, as it does while a job is loaded.
- **Cost:** If the job commits before the next resend, the second client gets `isAlreadyCommitted`. If planning fails, it plans again.
- **Test:** `RepeatedSubmissionTest.submissionDuringPlanningIsComparedWithThePlan`.
