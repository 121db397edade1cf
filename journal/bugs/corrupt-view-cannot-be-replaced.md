# A corrupt view could be neither replaced nor dropped

- **Found by:** an independent tester (a model).
- **Symptom:** With one damaged record, `CREATE OR REPLACE VIEW`, `DROP VIEW` and `SHOW TABLES` all exited 7.
- **Cause:** Both statements decoded the record that they would replace, to learn whether the view exists.
- **Fix:** A corrupt record counts as an existing definition. Reading the view, or listing its namespace, still names the damaged record.
- **Test:** `ScriptOutcomeTest.corruptViewCanBeReplacedOrDropped`.
