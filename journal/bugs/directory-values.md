# Directories and empty files changed values and types

Found by independent testers (models), on formats and on clients; the last row was a documented caveat. Tests: `DirectoryValueTest`, `ParquetImporterTest`.

| Effect | Cause | Now |
|---|---|---|
| `w=1.5` became 2 beside a file that stores an integer | An unchecked cast | Refused if the query reads the column |
| `job stage` stored `zip=01067` as 1067 | Any digits became a number | Only one digit may be padded, as in `run` |
| An empty frame's `DOUBLE` retyped or refused the input | Files without rows were merged | They count only if no file has rows |
| A stored column beat its directory | No comparison | Refused if bounds or CSV cells differ. A file without bounds leaves no evidence at submit |
