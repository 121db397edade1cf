# Tests of the later fixes

Independent testers (models) each took one group of the fixes after 24af94ca. These finds were open then; all but the last of the cluster pass at c601b19.

| Part | Find | Cause |
|---|---|---|
| Queries | An `ORDER BY` alias binds to a column | `CorrelatedIntervalGuard.addMarker` wraps the key in `CASE` |
| Queries | `COLUMNS(* REPLACE ...)` loses its replacement | `ColumnsExpander.substituteColumn` |
| Queries | `n.year()` rounds | `NanosecondGuard.rewriteOperands` does not call `unchainCall` |
| Queries | Three refusals of valid SQL | No difference of `TIMESTAMPTZ_NS`; `listReferences` matches by name; `lower` keeps a collation |
| Cluster | A healthy job stops after one worker's crashes, or two preemptions | `CrashTracker` counts neither distinct workers nor duplicates once. `WorkerCrashTest` is less strict than the test that it replaced |
| Cluster | Orderly failovers suspend a job, and delay its timeout | `createRegistryEntry` keeps `stalledTermCount`; `adoptSequentially` checks no timeout |
| Cluster | A timeout delays other checks | `ProcessBackend.sendRequest` repeats them in two isolated processes |
| Cluster | `STAGEWRITE_ALLOWED_LOCATIONS=s3://,/` allows no local path | `Location.relativize` on `file:///` |
| Inputs | A CSV row is taken for a total | `CsvTotalDetector.classifyRow` matches any cell |
| Inputs | NULLs below `k=None` are refused | `DirectoryValueVerifier` lacks the exemptions of `CsvTable` |
| Inputs | Compacting 200 pyiceberg files takes 99 s of CPU for 13 s; 10 million `INT96` rows 40 s for 8 s | One engine for each file and one query for each column; `HUGEINT` arithmetic |

The tester of recovery found nothing, on small local and catalog tables.
