# A script's record named locations, and forgot dropped tables

- **Found by:** an independent tester (a model).
- **Symptoms:**
  - A script that loaded a file through a staging table, and dropped that, exited 0 after the file was corrected.
  - In a copied warehouse, a repeated script confirmed its statements in the original tables. A test then showed that it also continued an interrupted `DROP TABLE` there.
  - A script of 0.4.0 continued after the rollback of an earlier statement.
  - A first `DROP TABLE` was skipped because an unrelated job had the id of a later statement.
  - A script could never finish after another engine had expired the snapshot of an earlier statement.
- **Cause:** The record stored each table's absolute location, and removed the entry at a drop, which also deletes the inventories. Version 3 has no entries. Later jobs were matched by id alone. Nothing overrode the refusal for an unknown ancestry.
- **Fix:** A statement's text names its target (`StatementTarget`, `ScriptTargets`), and the record only says whether it published. A drop first copies the inventories below `_scripts`.
  Only a later statement on the same table spares it, and a job with other options refuses the drop. `--restart` lets an unfinished script pass an unknown ancestry with a warning.
- **Options:**
  - Locations relative to the warehouse would not help records of version 3, or the match of later jobs.
  - Inventories inside the record would be rewritten twice for each statement, and can list millions of files.
  - Dropping a table whose job has other options would lose data if the script was repeated with another `--incremental`.
- **Cost:** If the script has an `--input`, a drop needs two reads and one write for each of its jobs in that table. For a record of version 3, a statement with `IF [NOT] EXISTS` before the last counts as skipped if its table lacks the job.
- **Tests:** `ScriptOutcomeTest`, `CatalogCreationTest`.
