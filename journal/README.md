# Journal

Each entry records one design decision or check, with its options, measurements and wrong guesses. Figures are those of that time;
[Performance](../docs/performance.md) has the current ones.

## Commit protocol and tables

| Entry | Decision and result |
|---|---|
| [table-format](table-format.md) | Iceberg with `version-hint.text` as the pointer: existing readers open a table by path, and never see an uncommitted version. |
| [commit-protocol](commit-protocol.md) | Create-only records and a stored intent publish each batch once. Without the intent, an abort and a commit can both succeed. |
| [fast-commit](fast-commit.md) | Manifests are written while the job runs. Committing 250,000 batches to a simulated store took 78 to 89 ms; Iceberg took 6.5 s or more. |
| [manifest-size](manifest-size.md) | A manifest covers 1,000 batches. Five times larger ones sped up scan planning by only 10 to 20%. |
| [cleanup](cleanup.md) | A job's files are deleted on proof that it has ended, never by age. Cleaning up 250,000 batches took 1 to 6 s on a simulated store. |
| [stages-and-generations](stages-and-generations.md) | Each stage has a random generation, and each record a version and a checksum, so a job can restart under its id. |
| [rebase](rebase.md) | After a race, a correction compares the head's files with a list in its plan. Sequence numbers miss a rollback. |
| [corrections](corrections.md) | A correction first finds the affected files, then rewrites only those. A compaction copies the pages that need no new dictionary. |
| [table-damage](table-damage.md) | Checksums and pointer records stop a damaged table from publishing twice or losing files. The model corrected three rules. |
| [catalog-outputs](catalog-outputs.md) | Another catalog's commit is the version pointer, because a mirrored commit could lag or fail. |
| [rest-catalog](rest-catalog.md) | Requests share only a pointer read that has not started, so 1,000 polling dashboards never saw an old version. |
| [record-format-version-3](record-format-version-3.md) | All format changes of 0.4.0 share one record version. |
| [minimum-writer-version](minimum-writer-version.md) | A suffix in the pointer keeps earlier releases from writing. |
| [drop-tombstone](drop-tombstone.md) | `drop` leaves a tombstone, so delayed requests miss a new table at its location. |
| [catalog-evidence](catalog-evidence.md) | What a catalog's answers prove about its commits, ids and history. |
| [row-lineage](row-lineage.md) | Copied rows keep their row ids in format version 3. |
| [row-changes](row-changes.md) | Upserts, deletes, statements and refreshes share one plan, which yields the positions of the removed rows. |
| [incremental-refresh](incremental-refresh.md) | A refresh recomputes the rows of the affected keys with the user's own query. |
| [refresh-cost](refresh-cost.md) | What a refresh costs on its worst nights, and when it runs in full. |
| [catalog-anchor](catalog-anchor.md) | An empty, tagged snapshot is the first parent in a catalog that checks parents. |
| [automatic-maintenance](automatic-maintenance.md) | Which tables a cluster maintains, and when a compaction pays. |

## Queries

| Entry | Decision and result |
|---|---|
| [query-engine](query-engine.md) | Each slot has one single-threaded DuckDB, reused within a job: a tiny batch took 8 to 10 ms, against 31 to 59 ms on a new one. |
| [classifier](classifier.md) | The first planner proved from DuckDB's bound plan that unchanged SQL may run in each batch. The stage planner replaced it. |
| [stage-planner](stage-planner.md) | DuckDB's exported plan is divided into a graph of stages, and ties are decided once for a job. |
| [exchange](exchange.md) | Batches own key ranges if the input is ordered by the key, which was about twice as fast as the first hash exchange. |
| [exchange-format](exchange-format.md) | Exchanges copy DuckDB's vectors into bit-packed blocks, which carry every type and suit thousands of partitions. |
| [exchange-passes](exchange-passes.md) | A batch runs its query once for each 100,000 rows of its partitions, and in more passes after it runs out of memory. |
| [adaptive-joins](adaptive-joins.md) | A measured build side is broadcast by inlining the probe stage, or filters it by a Bloom filter in the exchange writer. |
| [exchange-copies](exchange-copies.md) | Exchange data can have three copies in the store, one, or stay on workers. Each mode gave the right rows after nodes were killed. |
| [first-rank](first-rank.md) | A first pass in the scan halved the CPU time of a deduplication, but only if a key's rows shared a file. The next entry replaced it. |
| [deduplication](deduplication.md) | Ranking only keys and row numbers took 1.3 CPU s on wide rows, against 3.8 s for DuckDB's plan. Exchanging only those cut a job from 22 to 14 s. |
| [surrogate-keys](surrogate-keys.md) | An aggregate groups by an integer in place of a dimension's text columns, and exchanges a distinct value by buckets. |
| [scan-rounds](scan-rounds.md) | Short scans get up to four rounds, and an exchange's consumers end with small batches. Each gained about a tenth on some queries. |
| [global-windows](global-windows.md) | Ranks and running totals without `PARTITION BY` run in sampled ranges, at four times the CPU of one batch. |
| [utc-functions](utc-functions.md) | Calendar functions bypass ICU in UTC jobs, which about halved the time of two nightly queries. |
| [engine-guards](engine-guards.md) | Rewrites of the syntax tree avoid DuckDB's wrong results, many of them found by running its later tests. |
| [engine-limits](engine-limits.md) | The spill limit must be a `SET` statement, and cancellation must repeat the native interrupt. |
| [inspection-jobs](inspection-jobs.md) | Large checks, `query` and `verify` run as jobs that never commit, and so get pruning, scheduling and failover. |
| [rewrite-pipeline](rewrite-pipeline.md) | One ordered list of rules on typed trees serves every way to run SQL. |
| [exact-arithmetic](exact-arithmetic.md) | Quotients are fractions until the query rounds, casts or compares them. |
| [json-number-guard-cost](json-number-guard-cost.md) | JSON numbers are marked by a function in Java, which is quicker to bind and to run than regular expressions. |
| [row-order-contract](row-order-contract.md) | Order is defined through a fixed set of operators, and a correlated subquery must state its own. |
| [plan-checkers](plan-checkers.md) | Every plan is checked before it runs. |
| [check-names](check-names.md) | A name in a check has one meaning, and an overwrite keeps the partitioning. |
| [module-boundaries](module-boundaries.md) | Nine modules follow the path of a query. |
| [statements](statements.md) | How statements are parsed, and how SQL names tables. |
| [merge-stage](merge-stage.md) | Large exchanges are merged into the store. Background copies were faster at 1.7 GB, but their reads do not scale. |
| [merged-copies](merged-copies.md) | A merged object has two single copies, and a merge several rounds. |
| [refined-partitions](refined-partitions.md) | A large consumer divides its rows once, in place of spilling. |
| [hot-keys](hot-keys.md) | Measured sizes select a second plan that divides a hot key. |
| [heap-join](heap-join.md) | Partitioned joins run in the exchange's reader. |
| [aligned-batches](aligned-batches.md) | The batches of a join hold whole partitions of both sides. |
| [key-periods](key-periods.md) | Dense keys are exchanged by range. |
| [position-join](position-join.md) | A join of wide rows exchanges their positions. |
| [busy-stages](busy-stages.md) | The large job gets a bound from the build side and shorter runs of blocks. A deferred deduplication was removed. |

## Inputs and outputs

| Entry | Decision and result |
|---|---|
| [input-fetch](input-fetch.md) | Needed column chunks are packed into a reused, mapped file in memory: 38 CPU ms for a batch, against about 150 ms on disk. |
| [parquet-scan](parquet-scan.md) | A scan in Java reduced a reference batch's CPU time by about 15%. DuckDB's reader remains where it is faster. |
| [input-decompression](input-decompression.md) | A zstd decoder in Java saved 10% of a worker's CPU time, and was removed in favour of the library. |
| [enum-columns](enum-columns.md) | Dictionary-encoded text reaches DuckDB as an ENUM, which reduced a reference batch's CPU time by 17%. |
| [parquet-semantics](parquet-semantics.md) | Types follow the footer metadata of Spark, Arrow and pandas. DuckDB's `DESCRIBE` had lost time zones and calendars. |
| [csv-inputs](csv-inputs.md) | CSV is parsed once with a fixed dialect, and ambiguous files are refused, because DuckDB's sniffer misread small files. |
| [delete-files](delete-files.md) | Iceberg delete files become one bitmap for each data file. With 1% of rows deleted by position, jobs took 7 to 16% longer. |
| [pruning](pruning.md) | Monotonic functions are inverted into intervals, and large inputs use file bounds: 250,000 files were planned in 0.8 to 3.9 s by a warm process. |
| [reader-choice](reader-choice.md) | The scan function is chosen by the estimated fraction of rows that pass. zstd is about 70% of its time. |
| [planning-time](planning-time.md) | Parallel listings and footer reads cut the planning of 250,000 listed files from about 25 s to 8 s on one machine. |
| [parquet-encoder](parquet-encoder.md) | A Java encoder reads DuckDB's vectors: about 1.1 CPU s for a batch, against 1.5 s with `COPY`. |
| [plain-pages](plain-pages.md) | zstd takes at least 16 ns for a PLAIN number. Sorted dictionaries and sampled efforts recover half of what the default encodings cost. |
| [join-output-order](join-output-order.md) | Sorting a join's larger side by the key makes its output a third of the size. |
| [partitioned-output](partitioned-output.md) | A batch keeps one file open for each partition, without sorting. Partition types that readers prune wrongly are refused. |
| [file-layout](file-layout.md) | Exchanges by partition and by sampled sort ranges; a sort on the heap; file sizes; page indexes and Bloom filters |
| [parquet-checksums](parquet-checksums.md) | Data files have page, chunk and footer checksums. |
| [directory-pruning](directory-pruning.md) | Directories that a filter excludes are not opened. |
| [repeated-ids-of-queries](repeated-ids-of-queries.md) | A committed job id is refused if a file that it read has changed. |
| [text-inputs-on-workers](text-inputs-on-workers.md) | Workers read CSV and JSON lines, with types that the plan fixes. |
| [text-empty-column-types](text-empty-column-types.md) | The type of a text column without a value. |
| [direct-scan](direct-scan.md) | Stages that only copy columns bypass DuckDB. |
| [json-fields](json-fields.md) | A Java reader of JSON fields gained 5%, and was removed. A filter on them in the scan stays. |
| [aggregated-scan](aggregated-scan.md) | The scan groups rows on dictionary ids, and DuckDB finishes the aggregate. |
| [column-writes](column-writes.md) | A direct scan is encoded one column at a time. Other zstd settings gained nothing. |
| [csv-into-pages](csv-into-pages.md) | CSV values are parsed straight into Parquet pages. |
| [position-check](position-check.md) | A byte of each key's hash shows that two scans number a split alike. |
| [last-stage-size](last-stage-size.md) | Large table partitions are divided until the slots have four rounds. |
| [cold-code](cold-code.md) | Code that runs once for each job is compiled earlier. |
| [jvm-options](jvm-options.md) | Workers request huge pages. The coordinator keeps its second compiler, which TLS needs. |
| [flight-sql](flight-sql.md) | Flight SQL results stream from a child process. |
| [deployment-check](deployment-check.md) | Peers resolve names again, and dbt refuses a type that would round. |
| [dbt-appends-after-a-build](dbt-appends-after-a-build.md) | An append is refused if a build may already hold its rows. |
| [plain-prefixes](plain-prefixes.md) | A prefix below a directory that cannot be read is refused if a table there could own its files, unless it is declared plain. |

## Cluster

| Entry | Decision and result |
|---|---|
| [scheduling](scheduling.md) | Each worker has a WebSocket to every coordinator, and prefetches batches according to the measured latency. |
| [sharing](sharing.md) | Jobs get max-min fair shares of slots, with preemption after 10 s, so an endless job cannot block the others. |
| [fixed-cost](fixed-cost.md) | Assignments carry the records that the coordinator has just written. Keeping engines between jobs saves CPU time, but a job and a further stage still miss their 100 and 30 ms. |
| [speculation](speculation.md) | Stragglers are judged by their time per byte within a stage. In simulation, duplicates on a saturated store fell from 7.7% to 0. |
| [coordinator-failover](coordinator-failover.md) | A standby takes over after ten reads of an unchanged lease, which needs no synchronized clock. |
| [engine-processes](engine-processes.md) | SQL runs in child processes, so a crash of DuckDB ends no node. The cost was within the noise. |
| [profiles](profiles.md) | A job stores sums, its slowest batches and a sample of 2,048, so its profile has a bounded size. Collecting them took 0.2% of a benchmark's CPU samples. |
| [main-job-pipeline](main-job-pipeline.md) | Smaller batches in the last round cut a job's tail from about 1.4 s to 0.5 s. |
| [tiny-batches](tiny-batches.md) | A thread for each slot replaced a fair semaphore, which raised the median rate from 3,100 to 7,400 batches a second. |
| [retry-rules](retry-rules.md) | Only a batch's oldest attempt counts, and a control group tells a fatal batch from preemption. |
| [submission-resends](submission-resends.md) | A resent submission only resumes. |
| [access-defaults](access-defaults.md) | The reader key reads only table files, and a node beyond loopback needs TLS. |
| [exchange-eviction](exchange-eviction.md) | A worker moves exchange data to the store on notice, or when its disk is needed. |
| [exchange-adoption](exchange-adoption.md) | One live worker, chosen by a hash, reads each stored exchange object of a lost worker and serves it. |

## Clients

| Entry | Decision and result |
|---|---|
| [start-up](start-up.md) | The launcher caches the native libraries and a static class data archive. A dynamic archive crashed the JDK. Sample jobs cut a first job from 3.9 to 2.8 s. |
| [s3-client](s3-client.md) | Requests to the bundled store bypass the SDK's pipeline, which saves two thirds of a cold request's CPU time. |
| [spark-connector](spark-connector.md) | The connector turns on shuffle checksums and detects recomputed shuffles, because Spark's defaults published wrong rows. |
| [python-client](python-client.md) | Airflow's retries keep their job id. A cleared task publishes again, unless that would append rows twice. |
| [airflow-job-ids](airflow-job-ids.md) | An Airflow append names its data. |
| [spark-base-version](spark-base-version.md) | An overwrite's base is the version at the application's start. |
| [spark-row-digest](spark-row-digest.md) | A repeated Spark job id compares a digest of the rows. |
| [spark-recomputation](spark-recomputation.md) | Which recomputed RDDs and caches the connector refuses. |

## The bundled store

| Entry | Decision and result |
|---|---|
| [store-choice](store-choice.md) | The store is built on Ratis and RocksDB, because MinIO and SeaweedFS lost conditional writes under node faults. |
| [store-raft](store-raft.md) | A restarted replica asks every other member before it votes. Ratis alone lost writes after a disk was rolled back. |
| [store-bodies](store-bodies.md) | Large values bypass the log, and are reclaimed by watermarks in the log, not by age. |
| [s3-front-end](s3-front-end.md) | Large bodies get random ETags, and bucket existence is cached. Parsing, authentication and routing took 3.7% of the CPU. |
| [store-cpu](store-cpu.md) | The JIT compiler and the work for each log entry dominated. Reducing both about doubled small writes with 32 clients. |
| [store-uploads](store-uploads.md) | Sockets are read straight into chunks, which helped to lower large uploads from 6.4 to 4.4 CPU s/GB. The target was 1.6. |
| [store-direct-io](store-direct-io.md) | Direct I/O for data files lowered uploads from 4.0 to 2.8 CPU s/GB by itself. |
| [store-scaling](store-scaling.md) | Responses tell clients which node holds a key. Ten times the nodes gave 7.3 to 9.3 times the throughput. |
| [store-load](store-load.md) | Sending large files to the least busy store nodes gained nothing on 16 nodes, and was removed. |
| [store-load-balancing](store-load-balancing.md) | Large transfers follow the store's load, and leave slow replicas. |
| [store-damage](store-damage.md) | Snapshot checksums and a store id keep one damaged or foreign directory from replacing intact replicas. |
| [store-open-limits](store-open-limits.md) | Why the store's remaining known issues are open. |
| [replica-replacement](replica-replacement.md) | A replica gives up its entries only if both peers hold them. In the model, "both have caught up" alone lost an entry. |

## Measurements

| Entry | Decision and result |
|---|---|
| [baseline](baseline.md) | The first cluster ran the reference job in 9.1 to 9.9 s on 8 cores. |
| [peer-tuning](peer-tuning.md) | Opt-in settings made single Comet queries three times as fast or more. Trino is the faster peer in 14 TPC-H queries and 3 nightly ones. |
| [earlier-figures](earlier-figures.md) | The benchmark figures of release 0.2.0, on which other entries rest. |
| [suite-results](suite-results.md) | Against the faster peer, the nightly suite meets its target at 2.29x, and TPC-H misses it at 1.70x. The reference job takes 16% longer than in the previous release. |
| [large-run](large-run.md) | 600 workers ran 250,000 small batches through node failures, with the row checksum of a single-machine run. |
| [first-scorecard](first-scorecard.md) | Every figure and target of release 0.1.0. |
| [cluster-results](cluster-results.md) | On 16 machines the suites ran at 2.3x Comet. A worker's throughput fell to 66 to 80% on 64. |
| [wide-exchange](wide-exchange.md) | A fixed timeout took busy workers for lost ones. After the fix, an exchange of 6,872 by 6,188 gave the right rows through node failures. |
| [exchange-requests](exchange-requests.md) | A consumer sends one request for each worker, and reads replicated objects from their producers' disks. |
| [exchange-recovery](exchange-recovery.md) | The coordinator recomputes a lost worker's data at once and announces the replacements; consumers keep what they fetched. |
| [exchange-index-owner](exchange-index-owner.md) | Consumers wait for the coordinator's exchange index, and report a missing group in place of building it. |
| [exchange-release-messages](exchange-release-messages.md) | The coordinator announces retained and released stages, so that workers do not poll the store. |
| [worker-memory](worker-memory.md) | A worker of 1 GiB exceeded its memory by 14%. The JVMs now get a fixed minimum, and the supervisor enforces the sum. |
| [scale-targets](scale-targets.md) | On one loaded machine, notice, small disks and batch sizes met their targets. Hot windows and lost or slow workers cost more time than theirs. |
| [steady-losses](steady-losses.md) | After repeated losses, exchanges are replicated, so that a loss does not cascade. |
| [store-overload](store-overload.md) | Nodes bound connections and requests, and clients pace themselves. At 100 times the saturating load, no request failed; before, over 2,000 did. |
| [slow-store-nodes](slow-store-nodes.md) | Uploads avoid a store node that is repairing. |
| [user-rights-and-job-scopes](user-rights-and-job-scopes.md) | A job's scope carries its user's rights and its vended credentials. |
| [where-the-time-goes](where-the-time-goes.md) | 308 GB on 128 workers took 4.0 times its limit, and then 3.5. The last scan is busy, and the write waits for the store. |
| [terabyte-run](terabyte-run.md) | 1 TB on 600 one-core workers takes 287 s, and stalled with failures. |
| [constructs](constructs.md) | Each join, window, quantile, list and refresh at two sizes, beside its plain plan in DuckDB. |
| [cost-of-later-fixes](cost-of-later-fixes.md) | The fixes of 0.5.0 changed neither the nightly suite nor the store's rates by more than the noise. [Later runs](busy-stages.md#the-nightly-suite-on-an-idle-machine) found one query 12% slower. |
| [cost-of-correctness-fixes](cost-of-correctness-fixes.md) | What the fixes of 0.3.0 cost in speed, timed together. |

## Checks and reviews

| Entry | Decision and result |
|---|---|
| [simulation](simulation.md) | A seeded simulation runs the production protocol code, and found a violation for each guard that was removed. |
| [promise-check](promise-check.md) | Clients' recorded histories are checked against the promises under faults. The check caught three planted defects. |
| [ledger-check](ledger-check.md) | Ledger tables extend that check to statements, refreshes, merged exchanges and automatic maintenance. It caught a planted defect of each. |
| [lifecycle-check](lifecycle-check.md) | Seeded histories in one process check rollbacks, drops, restores and repeated scripts against the ledger model. |
| [store-verification](store-verification.md) | About 315,000 store operations under faults were linearizable. |
| [store-machine-faults](store-machine-faults.md) | All 34,002 acknowledged objects were intact after power loss, a destroyed machine, a partition and full disks. |
| [ratis-contract-check](ratis-contract-check.md) | Reading the sources of Ratis and RocksDB found faults in the store, such as a 404 for a stored key after an I/O error. |
| [input-and-contract-check](input-and-contract-check.md) | Differential tests and fuzzers found six wrong results, where a value or a name passes through text. |
| [specification-check](specification-check.md) | Comparison with the specifications found wrong results in reading other writers' Iceberg tables. |
| [scan-and-upload-check](scan-and-upload-check.md) | No valid input gave a wrong result. Five faults in memory use, planning and corrupt pages were fixed. |
| [enum-and-direct-io-check](enum-and-direct-io-check.md) | Five defects were fixed, including a deadlock in recursive CTEs. 12,899 random queries with ENUMs equalled DuckDB. |
| [design-review](design-review.md) | A Spark overwrite that read its own table lost rows by default. The connector now finds that scan in the plan. Searching for equal names found six copies of logic that repeated lines did not show. |
| [unsafe-defaults](unsafe-defaults.md) | Two documented defaults lost rows, and are now refused: a Parquet file without bytes, and a batch staged in two calls. |
| [trino-and-bad-input-check](trino-and-bad-input-check.md) | Trino 434 and 476 shared tables without a wrong row. An unquoted `delete --where id>5` removed 99 of 100 rows, and is now refused. |
| [speed-change-check](speed-change-check.md) | The speed changes gave no wrong row. One run of a `RANGE` frame did, because DuckDB reads uninitialized memory. |
| [new-user-trial](new-user-trial.md) | Following the docs from a fresh clone found missing steps for TLS, readers and metrics. |
| [retest-of-fixes](retest-of-fixes.md) | Independent testers (models) broke every group of the fixes for 0.3.0 at least once, mostly by regressions. |
| [document-contradictions](document-contradictions.md) | Fourteen contradictions between the documents, and how each was resolved. |
| [retest-of-later-fixes](retest-of-later-fixes.md) | What independent tests of the later fixes in 0.3.0 found. |

## Bugs

[bugs/](bugs/README.md) lists the notes on single bugs, each with its cause and its fix.
