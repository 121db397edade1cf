# Modules along the path of a query

**Problem.** One module had 69,000 lines in 33 packages, with planning and execution side by side. Only a test kept a batch from rewriting its SQL.

**Choice.** Nine modules, in the order in which a query meets them (docs/architecture.md). The compiler now enforces the direction.

| Question | Options | Choice |
|---|---|---|
| Where do pinned files, text readers and fetching go? | The planner samples through the classes that batches read with, so neither `planner` nor `executor` can own them. In `parquet` they would hide CSV and JSON under a wrong name | A module `input` between `parquet` and `plan` |
| The scan used `FetchedInput`, which is above it | Moving `ScanRequest` and `ReaderSelector` to `executor` was tried first, and needed about ten internals of the scan to be public | The interface `ScanInput` |
| Where do tests that run whole jobs go? | Test jars between modules would make every module's tests wait for those below it | They stay in `query`, in the package of the code that they test. Tests of one module moved with it |

The two table functions still implement the driver's public interfaces outside `engine`. No documented Java name changed: the Java API is in `core`.
