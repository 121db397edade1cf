# A multipart completion ignored checksums

Found by an independent tester (a model) of the store. A completion that omitted a part and stated the whole object's CRC32
answered 200, and the incomplete object became visible.

**Cause.** A checksum was verified only if the completion repeated the optional checksum type. Composite checksums, part
checksums and the object's size were never read.

**Fix.** `CompletionChecksums` verifies all of them. Without a type, the value must equal the full-object or the composite
checksum, so an upload stores nothing new. The stated values are part of the ETag, so a repetition with other values does not
report the first completion's success.

**Test.** `CompletionChecksumsTest`.

**Across an upgrade.** The repetition of a completion that 0.2.0 had served got 404 if it stated a composite checksum. It now succeeds if that is the checksum of the parts' stated checksums, which S3 requires with it.
Without those it still gets 404: the object has neither the parts' checksums nor their sizes, so nothing can confirm the value.
