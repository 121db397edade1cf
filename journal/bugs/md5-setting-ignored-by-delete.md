# Bulk deletes ignored the MD5 setting

**Found by** an independent tester (a model) of the store.

**Symptom.** With `STAGEWRITE_S3_CHECKSUM=md5`, `gc` failed on a store that refuses checksum headers.

**Cause.** The SDK always adds a CRC32 to DeleteObjects.

**Fix.** `Md5DeleteInterceptor` replaces it with Content-MD5.

**Test.** `UnusualStoreTest.bulkDeleteHasOnlyMd5IfConfigured`.
