# A failed conversion of a number did not name its file

**Found by** independent testers (models); it was a known issue.

**Cause.** Only a quoted text was looked up in the batch's files.

**Fix.** So is the number in a conversion error. So are the operands of an integer overflow, if they have at least five digits. If both are computed, the error names the batch's range.

**Test.** `InputEvidenceTest.namesFileOfNumberThatCannotBeConverted` got a message without a file before the fix.
