# Review of the design and the defaults

## 0.2.0

The stage planner, the executor, the exchange and the record formats were replaced in one release. The review looked for what the
old design left behind, and for what the new parts define twice.

| Search | Result |
|---|---|
| Links, and the names in the manual against the source | Two broken anchors |
| Options, variables, error codes and query plan properties in the source against the manual | The omissions below |
| Names that occur once in the source | Found the unused constants, but not an unused overload or a method with a common name |
| Methods without a caller in the compiled classes | Found those too. Constructors that only Jackson calls are false positives |
| Runs of six repeated lines | 367 pairs. The 70 largest were mostly option declarations, record copies, delegating methods and test setup |
| Constants and static methods of one name in several classes; JDK calls that a project needs once | Every copy that was merged |
| Test methods that call nothing named like an assertion, a check or a wait | None |

### Logic that was written twice

| Logic | Copies | Now |
|---|---|---|
| The size of a hash table entry, which decides a broadcast | The planner's estimate and the decision from measured sizes | `Estimate` |
| The limit of 9,600 producers | `ScanDivider`, `BatchCombiner` | `ScanDivider` |
| The engines' half of the memory | `MemoryBudget`, `WorkerSettings` | `MemoryBudget` |
| Walking a syntax tree, and a call's arguments | `PlanJson` and two classes named `SyntaxTrees` | `PlanJson` and `SyntaxTrees`. The guards' class is `TreeEditor` |
| The ancestors of a location | The checks of a new table and of an input prefix | `Location.listAncestors` |
| SHA-256 and CRC32C of an array | `Digests`, `ExchangeDirectory`, `RecordFormat` | `Digests` |

### Removed or divided

- The single-stage design's `Exchange` record was still public, with limits of 1,024 buckets and 2 TB that nothing enforced. It is
  now a part of `QueryPlanV1`, without them.
- Five other methods had no caller in the product. `RetryingObjectStore` moved to the simulation, its only user.
- `Committer` was the only product file above 450 lines. It both recovered a job's progress and committed it. The first is now
  `ProgressRecovery`.

### The manual against the product

| Page | Fault |
|---|---|
| `architecture.md` | Described the replaced classifier, and a job's path without stage records, checks or child processes |
| `operations.md` | `--dry-run` was said to show a query's class, which does not exist |
| `corrections.md` | Only conditions joined by `AND` were said to skip files. They use the filters of any query |
| `formats.md` | Lacked the snapshots of four modes, the removal sink and several plan properties |
| `java-api.md` | Lacked three of the twelve error codes, although the HTTP API and the Python package refer to that list |
| `cli.md` | Lacked `--sort-by`, `job commit --local` and `STAGEWRITE_CATALOGS` |

### Kept

| Code | Why |
|---|---|
| `resolveLinks` in `RestrictedObjectStore` and in `InputListing` | The first must also resolve the parents of a file that does not exist yet, because it guards writes |
| The certificate's expiry, in `store` and in `cluster` | `store` depends on no other module |
| The fallback for the listing staleness in both S3 clients | Two statements around different transports |
| `JobDefinition.withRewrite`, `EngineSettings.withSpillLimitBytes`, `Batch.getScanReader`, and a constructor each of `Worker`, `BatchRunner` and `PeerSecurity` | Only tests call them, to set up or observe what they check |

## The speed work of 0.2.0

A model that had not written these changes read the product code of the key exchange, the surrogate keys, bulk exchange reads, loss recovery,
the heap sort, page copies and the encoder. It found no wrong result. It ran no fault test, and judged memory at 40 TB only by reading.

### Suspected defects

About 80 queries were aimed at the new plans, and all matched plain DuckDB. Some did not reach the plan that they were written for.

| Suspicion | Why it is none |
|---|---|
| DuckDB runs a long `IN` list as a join, so the two scans of a key exchange could number their rows differently | The results matched, also with a list longer than the batch, which is now a test. A list of over 1,000 values is a join in the plan, and gets no key exchange |
| Iceberg deletes could reorder one of those scans | They are a bitmap, not a join |
| `create_sort_key` orders intervals, `TIMETZ` and `VARIANT` unlike `ORDER BY` | The bound plan already wraps those terms in their normalizing functions |
| A retry in several passes repeats the scan beside a `BY_SPLIT` source | A batch with a split has one pass |
| A compaction that copies every column leaves the scan function none | The file id and the partition remain. This is now a test |
| An earlier build ignores `order` or `splitId`, and writes unsorted or wrong rows | Records are decoded strictly (rule 17) |
| The guard that mirrors a `RANGE` frame reverses an order-sensitive aggregate | Of 196 window calls, drawn from DuckDB's aggregates, only ties in `mode` and the `arg_min` and `arg_max` family and one last digit differed |
| A fetch that is kept for a retry is never deleted | It expires, or ends with its job's runner |

### Timestamps without a logical type

Parquet's `LogicalTypes.md` maps a bare `TIMESTAMP_MILLIS` to an instant, and we read it as `TIMESTAMP`.

| Option | Result |
|---|---|
| `TIMESTAMPTZ`, as the format says | Differs from DuckDB 2.0.1, which reads `TIMESTAMP`. The format also says that libraries gave local times this annotation, and `--time-zone` would shift those |
| Refuse it outside UTC | Stops jobs that equal DuckDB today, and the file cannot answer the question |
| **`TIMESTAMP`, unless Spark's or Arrow's metadata or another file says otherwise** | Kept. No value changes, and `AT TIME ZONE 'UTC'` gives the instant. `WriterMetadataTest` now pins it |

### Tests and thresholds

- No fault test's limit or seed changed, and the divided test classes kept every assertion. The scheduler's fixture had lost its check that a job
  without exchange data never restarts a stage; it is restored.
- One rule depends on the topology: workers on a loopback address compress fewer exchanged strings. It is kept, since a local cluster gains too.
  Figures from one machine therefore understate the CPU time of an exchange between machines.
- The cost constants in `BatchSizer` and `JoinClusterer` were calibrated on the benchmark suites, and not checked on other data. They change no result.
- Five rules now shorten batches: three in `BatchSizer`, one in `ExchangeSizer` and one in `OutputFileSizer`. Each has its own constants.
  They were not merged, because that would need all their measurements again.

## 0.1.0

### A lost update in Spark

A query that read its own table was safe only with the option `base-version`. Iceberg's catalog caches tables by default. In
`StoreAndCatalogTest` a session read version 1, another write appended version 2, and the overwrite with the rows of version 1 was accepted.

| Option | Result |
|---|---|
| Keep the warning in the docs | The default loses rows. |
| Require `base-version` for every overwrite | Breaks every program that does not read its table. |
| **Find the table's scans in Spark's plan** | Chosen. Iceberg's Spark table reports its location and current snapshot as properties, so no Iceberg class is needed. |

A scan behind an RDD or a checkpoint is not in the plan, and still needs the option.

### Defaults that were kept

A Spark append without `job-id` is a new append each time, as with every other Spark format, so a scheduler that repeats a successful
application appends twice. `run` requires the id. Requiring it in Spark would break released programs that follow the docs.
That decision was later reversed; see [spark-connector.md](spark-connector.md#appends-need-a-job-id).

### Two Parquet writers

`spark/parquet` looked like a copy of `query/output`, and is not. It fills pages from Spark's rows and leaves levels, dictionaries, headers
and the footer to parquet-java. `query/output` encodes DuckDB's vectors in DuckDB's own string layout. They share the
partition transforms, in `core`. Each omits the bounds of a column with NaN itself.

### Logic that was written twice

A search for repeated lines found nothing to merge in the product. The real copies differed in their text. A search for the JDK calls
that a project needs once, such as `tryLock` and `CertificateFactory`, found the first two.

| Logic | Copies | Now |
|---|---|---|
| A lock marks a scratch directory as used, and the next process deletes unlocked ones | The worker and `ScratchSpace`, with different protocols | `ScratchSpace`, behind one `ScratchDirectory` for workers, engines and reducers |
| A TLS context from `STAGEWRITE_TLS_CA` | The S3 client, the coordinator's client and a test. Only the first refused an empty file | `TlsContexts` |
| Whether two files give a scan the same columns | The view cache and the scan function | `ScanFile.Signature` |
| Binding a query against other columns | The CSV header check and the search for ENUM columns | One method of `BoundQuery`; the search is `EnumCandidateFinder` |
| The JVM options of each role | The local cluster and the startup cache | `JvmOptions.BY_ROLE` |

A `stagewrite-worker-*` directory that a killed worker of an earlier build left is no longer deleted automatically.

Kept:

| Code | Why |
|---|---|
| Two probe loops in `ValueDictionary` | They are the encoder's hot loops |
| The token check and the name of the cache header, in `store` and in its clients | `store` depends on no other module |
| `NativeLibraries` reads `/proc/self/maps`, and `HugePages` calls `mmap` through JNA | See [start-up.md](start-up.md) and [store-direct-io.md](store-direct-io.md). With the reflection on DuckDB's driver, check them first after an upgrade |

### The manual against the product

On a fresh clone, the README's commands other than `bin/test` ran as written. So did the examples for staged files, maintenance, the
Python readers, boto3 and fault injection. Every link, test name, option and listed metric exists. These statements were wrong:

| Page | Statement | Behaviour |
|---|---|---|
| `outputs.md` | A result's columns match the table's in any case | An append of `ID` to `id` is refused. Only `job stage` ignores case |
| `cli.md` | A second `job stage` with another row count is refused | After the commit it reports the version and exits with 0 |
| `guarantees.md` | `SparkContractTest` checks shuffles, given checksums | `ShuffleRecomputationTest` does, also without them |

No default was found that gives a wrong result. The remaining risk is a constant `job-id` for different appends: all but the first are skipped.
