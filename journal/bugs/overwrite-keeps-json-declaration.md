# An overwrite kept the JSON declaration of a removed column

- **Found by:** an independent tester (a model).
- **Symptom:** After an overwrite by Spark had removed a JSON column, a later text column with that name refused text that was not JSON.
- **Cause:** Only `ALTER TABLE` and `CREATE OR REPLACE TABLE` removed the declaration, when they were planned.
- **Fix:** Every commit removes the declaration of a string field that its schema lacks, or has with another type. A rollback restores it.
- **Test:** `WriteRulesTest.overwriteThatRemovesJsonColumnRemovesItsDeclaration`.
