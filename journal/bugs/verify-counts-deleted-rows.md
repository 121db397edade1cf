# `verify` counted the rows of delete files

- **Found by:** an independent tester (a model) of the clients and connectors.
- **Symptom:** It reported `rowCount` 12 for a catalog table in which Spark read 8.
- **Cause:** It summed the data files, and read no delete file.
- **Fix:** After that pass it subtracts the deleted rows from `rowCount` and `rowChecksum`. A missing or unsupported delete file is a problem.
- **Cost:** The client reads each data file that has delete files two more times, one file at a time.
- **Test:** `CatalogCorrectionTest.verificationAppliesDeleteFiles`.
