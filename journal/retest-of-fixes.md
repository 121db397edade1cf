# Testing the fixes for 0.3.0

Each group of fixes went to an independent tester (a model), who read the change and tried to break it on real processes.

| Group | Finds | Regressions among them | Fixed |
|---|---|---|---|
| Queries | 4 | 4 | 4 |
| Inputs | 8 | 6 | 8 |
| Inputs, the second fixes | 8 | 6 | 4 |
| Corrections and catalogs | 4 | 2 | 4 |
| Clients and Airflow | 3 | 1 | 3 |
| Recovery | 4 | 2 | 4 |
| Spark | 8 | 5 | 4 |
| The bundled store | 2 | 2 | 2 |
| Guards and nanoseconds, the last fixes | 2 | 2 | 1 |

The worst regression came from a guard that took JSON for text, and made a `delete` remove valid rows. Most others came from rules that
decide by a text, a name or a location in the SQL. Only the corrections to inputs and guards have had a tester of their own.

The open regressions are refusals, slow planning, and a shifted value under a cast of `COLUMNS`. Their fixes stay, because the bugs that they removed published wrong rows or skipped a write.

**Changed tests.** The testers read the existing tests that each group changed. One had become weaker, in `WriterMetadataTest`, and was
restored. The others were as strict as before, or had asserted the bug.

**A recorded history.** After the last change outside the Spark connector, three stores, two coordinators and three workers ran a mixed load for
200 s under kills, pauses, partitions and disk faults. Its checker found no violation in 419 jobs, 328 versions and 1,685 reads. The load has
no catalog table, Spark writer or TLS.

**Later.** The shifted value was [fixed](bugs/columns-replacement-lost.md). The README lists what is still open.
