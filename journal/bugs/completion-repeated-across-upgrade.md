# A multipart completion that was repeated across an upgrade got 404

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `NoSuchUpload` for a completion with checksums that release 0.1.0 or 0.2.0 had served. The object was intact.

**Cause.** A completion recognizes its result by the ETag, which now covers the stated checksums too.

**Fix.** It also recognizes the earlier ETag, if the object has the stated size and object checksums. A stated composite checksum of the object
is not stored and cannot be confirmed, so that request still gets 404.

**Test.** `CompletionChecksumsTest.confirmsRepeatedCompletionOfEarlierRelease`, which got the 404.
