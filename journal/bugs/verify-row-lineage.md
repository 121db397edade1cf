# `verify` took row lineage columns for damage

- **Found by:** an independent tester (a model), on corrections and catalog tables.
- **Symptom:** It exited 6 for a file that Spark had rewritten in format version 3.
- **Cause:** It accepted only the field ids of the table's schemas.
- **Fix:** It also accepts Iceberg's reserved ids.
- **Test:** `ForeignFileCorrectionTest.verificationAcceptsRowLineageColumn`.
