# A catalog's read-only credentials block writes to the same table by path

**Found by** an independent tester (a model) of the clients and connectors. It is open, and no fix was tried.

**Symptom.** A table is also registered in a catalog that vends read-only keys. After one job has read it as `iceberg://...`, cluster jobs that write it by path fail with HTTP 403.

**Cause.** `CredentialRoutes` selects credentials by process and prefix, not by job or table name. A fix needs a store for each name. Repeating a refused
write with the process's own keys would also override the catalog's restrictions for `iceberg://` outputs.

**Test.** `known-issues/vended_reader_keys_block_writes.py` is expected to fail.
