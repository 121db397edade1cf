# A replaced body of release 0.1.0 was served if no digest could verify it

**Found by** a developer (a model), as the remainder of [the first fix](unmasked-body-replaced.md).

**Symptom.** A read returned the bytes of another object of equal size.

**Cause.** An object with an opaque ETag and no full checksum has no digest, and a file with a damaged block cannot be hashed. Both were accepted.

**Fix.** The CRC32C of a file's trailer identifies its content without reading a block.

- A replica asks its peers (`GET_TRAILER_CHECKSUM`). One equal answer confirms the file, and two equal other answers have it repaired. It serves
  an unconfirmed file only if no peer disagrees, and either both have no copy or one runs an earlier release.
- A single node records the checksums before it is first ready. Its maintenance used to start before its log was replayed, and now waits.

**Cost.** One round trip for each such body after a start. The read answers 503 while one peer is down and the other has no copy or a different
trailer: a repair from an unconfirmed file could outvote the only intact one. A single node opens each unmasked file once.

**Not fixable.** A file that was replaced on a single node before the upgrade, if no digest verifies it. Nothing else describes its content.

**Not a bug.** A composite checksum cannot make an intact object look damaged. Release 0.1.0 stores only digests that it computed from the whole body.

**Test.** Three cases of `UnmaskedBodyTest`. Without the fix, each read returned the other object's bytes.
