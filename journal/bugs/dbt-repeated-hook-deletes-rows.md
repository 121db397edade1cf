# A repeated dbt append ran its `DELETE` hook, and appended nothing

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** A `pre_hook` deleted the day that the model appended under a `job_id`. A second run exited 0, and left the day empty.
- **Cause:** The hooks ran before the id was looked up.
- **Fix:** Every write is staged before it commits. If a pre-hook's staged write is to the model's table, the adapter looks up the id then, and aborts the write if the id is published.
  An append that commits after that lookup is later than the write's plan, so the write cannot delete its rows.
- **What failed:** Skipping all pre-hooks of a published id. Another tester found that a model then lacked a table that its hook creates, and that an overlapping retry still lost the day.
  The lookup then failed for a hook that drops the table and creates it again, so a missing table now has no published id.
- **Test:** `test_pre_hook_deletes_no_rows_of_a_published_job_id`.

## Open: the rest of a hook is skipped too

- **What failed:** Running the statements after the skipped write. It was withdrawn by reading: for `INSERT INTO {{ this }} FROM inbox; TRUNCATE inbox`, a repetition would delete new rows without moving them.
  Ending the hook only omits work. The adapter cannot tell that hook from `DELETE FROM {{ this }}; INSERT INTO log ...` without a rule for each kind of statement.
- **`DROP TABLE {{ this }}` is not skipped,** because it is not staged. The drop deletes the published ids with the table, so the repetition appends its rows again, and leaves what the first run left
  (`test_pre_hook_can_create_the_table_again`). The rows of later ids are gone, as the hook asks. Skipping the drop would fail the `CREATE TABLE` that follows it.
- **Test:** `test_known_issue_pre_hook_continues_after_its_skipped_write` expects the failure.
