# A staged job committed text into a column that had become JSON

- **Found by:** an independent tester (a model).
- **Symptom:** An append was staged on a `VARCHAR` column. A rollback declared it JSON again, and the append committed text that is no JSON.
- **Cause:** The declaration is a table property, and the commit compared only schemas and specs.
- **Fix:** The plan's `base` lists the JSON columns. A commit conflicts if another of its columns is declared, unless the job sets that property itself. It costs no request.
- **Options:** Validating the staged files at the commit would avoid the restart, but needs a scan.
- **Test:** `RestoredTableTest`.
