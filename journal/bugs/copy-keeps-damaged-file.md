# A repeated copy kept a damaged file of the backup

**Found by** the project; it was a known issue.

**Symptom.** `copy` exited 0, and the backup still had a file of zeros.

**Cause.** An existing file was compared only by its size.

**Fix.** `copy` reads each existing file once, and transfers it again if it lacks the manifest's CRC32C. The source is verified first, so a damaged source never replaces anything.

**Test.** `TableCopierTest.repeatedCopyReplacesDamagedFileOfEqualSize`.

**Cost.** A repeated copy reads the whole target. Not timed.
