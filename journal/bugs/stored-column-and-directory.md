# A stored column without usable statistics beat its directory

**Found by** independent testers (models); it was a known issue.

**Cause.** Only bounds were compared.

**Fix.** Unless statistics prove equality, `DirectoryValueVerifier` reads the column at submit. A timestamp may differ by a zone's offset. Three ordinary inputs load again: a differing directory above a plain prefix, a column that only a file without rows has, and CSV zone names beside offsets.

**Cost.** Planning reads that column of those files.

**Tests.** `DirectoryValueTest`, `CsvMisreadTest`.
