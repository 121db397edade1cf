# A replay of `job stage` with other rows looked like a retry

**Found by** independent testers (models); it was a known issue.

**Cause.** Only row counts were compared, and nothing after the commit.

**Fix.** The result has `areFilesUsed` and `hasSameRows`, from row checksums. Nothing new is stored.

**Cost.** A replay reads the staged files.

**Test.** `StageReplayTest`.
