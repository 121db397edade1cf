# A commit undid a rollback or another engine's ALTER

- **Found by:** an independent tester (a model).
- **Symptom:** An overwrite restored a column that Spark had dropped. A job that was planned after `ALTER COLUMN TYPE` widened the column again after the rollback. A rewrite that crossed a change of the format version gave rows new ids, or wrote a deletion vector to a version 2 manifest.
- **Cause:** The plan did not record the definition of its base, so a commit could not tell what the job had asked for from what it had inherited. Under an unchanged version number nothing was compared.
- **Fix:** `PlannedBase` has the schema, the spec id, the last column id and the format version, which every commit compares. The last column id also replaces the test of ancestry for a restored column. Committing with the head's narrower type was rejected, because the staged files have the wider one. Such jobs now need `--restart`.
- **Test:** `ChangedBaseTest`, `ReplacedBaseTest.overwriteDoesNotUndoAlteration`.
