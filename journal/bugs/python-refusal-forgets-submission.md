# A refused `run_job` hid the outcome of `submit_job`

- **Found by:** an independent tester (a model), retesting the fixes of catalogs and inputs. [An earlier fix](python-superseded-submission.md) caused it.
- **Symptom:** After `run_job` was refused for other options, `follow_job` raised "not running" instead of the earlier submission's failed check.
- **Cause:** The client restored the earlier submission only after an HTTP error. The planner's refusal arrives as a `JobProgress`, possibly in a later poll.
- **Fix:** It is also restored after `INVALID_INPUT` for a submission that has no stages, and was not lost in a failover.
- **Test:** Both cases of `test_refusal_by_planner_keeps_earlier_submission` failed without the fix.
