# Clients staged a write again if its error contained `--restart`

- **Found by:** a review of the code (a model).
- **Symptom:** Flight SQL, JDBC and Python each recognized an outdated plan by its message. Any other refusal with that word, such as one that quotes a name, ran the statement a second time, and a reworded message would have ended the restaging.
- **Fix:** The three refusals are an `OutdatedPlanException`. It travels as `isPlanOutdated` in a failure, and as the trailer `stagewrite-plan-outdated` in Flight. Its code and exit code are unchanged.
- **Options:** A new error code would break clients of 0.4.0. The coordinator cannot restage for the JDBC driver, because the driver must know the new job's id to name it in an error.
- **Test:** `test_stages_again_only_if_the_plan_is_outdated`, and `LostClientTest.writeIsStagedAgainIfItsViewWasReplaced`.

## The commit call could plan a job

If a `DROP TABLE` deleted the staged job, the commit call of Flight SQL planned another one. `job abort` could then find no job for a write that committed later.
That call is now `isResumeOnly`, as in [dbt](dbt-append-after-drop.md), so such a write fails. Test: `LostClientTest.commitCallPlansNoJobAfterItsTableWasDropped`.
