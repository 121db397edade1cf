# The file of another body was served for a body of release 0.1.0

**Found by** an independent tester (a model) of the store.

**Symptom.** A read returned the bytes of another object of equal size.

**Cause.** Such a file has valid block checksums without a mask.

**Fix.** `UnmaskedBodies` compares the file with its object's checksum or MD5 ETag. After each start that costs one scan of the entries, a digest in memory for each such body, and one whole read of it. For the files that no digest verifies, see [unmasked-body-without-digest.md](unmasked-body-without-digest.md).

**Test.** `UnmaskedBodyTest`.
