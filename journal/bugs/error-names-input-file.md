# A failed conversion did not name its file

**Found by** independent testers (models); it was a known issue.

**Cause.** A batch scans one copy of all its files.

**Fix.** The files are bisected for the text that the error quotes. Other errors still name the range.

**Test.** `InputEvidenceTest`.
