# A single node started on a log that had lost its end

Found by a developer while fixing the damaged entry length. A truncated, zeroed or deleted open segment left a ready node
with old values.

**Cause.** Nothing outside the log recorded its length.

**Fix.** `AppliedIndexFile` records the index of each applied entry, without an fsync, since a stale value is still a lower
bound. A node whose log lacks more than its last entry stays unready. The loss of only the last entry still counts as a torn
append. It costs a single node one 16-byte write for each entry. Release 0.2.0 ignores the file.

**Test.** `SingleNodeLogTest.refusesLogThatHasLostItsEnd`.
