# A repeated dbt append ran its `DELETE` hook, and appended nothing

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** A `pre_hook` deleted the day that the model appended under a `job_id`. A second run exited 0, and left the day empty.
- **Cause:** The hooks ran before the id was looked up.
- **Fix:** A published id skips its pre-hooks. Its SQL is still compared, so a repetition fails if it needs a table that only a pre-hook creates.
- **Option:** Skipping only the hooks that name the table fails, because a macro in a hook can run statements while it is rendered.
- **Test:** `test_published_job_id_skips_its_pre_hook`.
