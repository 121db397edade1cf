# A failed conversion of a number did not name its file

**Found by** independent testers (models); it was a known issue.

**Cause.** Only a quoted text was looked up in the batch's files.

**Fix.** So is the number in a conversion error. A computed value, as in an overflow, is in no file, so its error names the batch's range.

**Test.** `InputEvidenceTest.namesFileOfNumberThatCannotBeConverted` got a message without a file before the fix.
