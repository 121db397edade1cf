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

## Clients

| Entry | Decision and result |
|---|---|
| [start-up](start-up.md) | The launcher caches the native libraries and a static class data archive. A dynamic archive crashed the JDK. Sample jobs cut a first job from 3.9 to 2.8 s. |
| [s3-client](s3-client.md) | Requests to the bundled store bypass the SDK's pipeline, which saves two thirds of a cold request's CPU time. |
| [spark-connector](spark-connector.md) | The connector turns on shuffle checksums and detects recomputed shuffles, because Spark's defaults published wrong rows. |
| [python-client](python-client.md) | Airflow's retries keep their job id. A cleared task publishes again, unless that would append rows twice. |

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
| [store-damage](store-damage.md) | Snapshot checksums and a store id keep one damaged or foreign directory from replacing intact replicas. |

## Measurements

| Entry | Decision and result |
|---|---|
| [baseline](baseline.md) | The first cluster ran the reference job in 9.1 to 9.9 s on 8 cores. |
| [peer-tuning](peer-tuning.md) | Opt-in settings made single Comet queries three times as fast or more. Trino is the faster peer in 14 TPC-H queries and 3 nightly ones. |
| [suite-results](suite-results.md) | Against the faster peer, the nightly suite meets its target at 2.29x, and TPC-H misses it at 1.70x. The reference job takes 16% longer than in the previous release. |
| [large-run](large-run.md) | 600 workers ran 250,000 small batches through node failures, with the row checksum of a single-machine run. |
| [first-scorecard](first-scorecard.md) | Every figure and target of release 0.1.0. |
| [cluster-results](cluster-results.md) | On 16 machines the suites ran at 2.3x Comet. A worker's throughput fell to 66 to 80% on 64. |
| [wide-exchange](wide-exchange.md) | A fixed timeout took busy workers for lost ones. After the fix, an exchange of 6,872 by 6,188 gave the right rows through node failures. |
| [exchange-requests](exchange-requests.md) | A consumer sends one request for each worker, and reads replicated objects from their producers' disks. |
| [exchange-recovery](exchange-recovery.md) | The coordinator recomputes a lost worker's data at once and announces the replacements; consumers keep what they fetched. |

## Checks and reviews

| Entry | Decision and result |
|---|---|
| [simulation](simulation.md) | A seeded simulation runs the production protocol code, and found a violation for each guard that was removed. |
| [promise-check](promise-check.md) | Clients' recorded histories are checked against the promises under faults. The check caught three planted defects. |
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

## Bugs fixed in 0.3.0

Each entry says who found the bug, how it showed, its cause, its fix and its test. [Their cost in speed](cost-of-correctness-fixes.md) was measured together.

| Entry | Bug |
|---|---|
| [abort-after-rename-and-back](bug-abort-after-rename-and-back.md) | `job abort` aborted a job that had committed under another name of its table |
| [abort-before-catalog-table](bug-abort-before-catalog-table.md) | A job that was aborted before its catalog table existed had no readable outcome |
| [abort-while-planning](bug-abort-while-planning.md) | `job abort` missed a job that was being planned |
| [accept-pointer-aborts-published-job](bug-accept-pointer-aborts-published-job.md) | An interrupted repair left a published job aborted |
| [accept-pointer-record-gap](bug-accept-pointer-record-gap.md) | repair --accept-pointer left a gap in the pointer records |
| [accept-pointer-reuses-version](bug-accept-pointer-reuses-version.md) | repair --accept-pointer reused a version number |
| [airflow-clear-after-drop](bug-airflow-clear-after-drop.md) | A cleared append succeeded after its table was dropped |
| [airflow-map-index-gap](bug-airflow-map-index-gap.md) | A mapped append doubled a file whose index fell by two |
| [airflow-mapped-append](bug-airflow-mapped-append.md) | A cleared, mapped append omitted one file and doubled another |
| [airflow-moved-tag](bug-airflow-moved-tag.md) | A cleared task published the earlier snapshot of a moved tag |
| [airflow-open-job-of-other-index](bug-airflow-open-job-of-other-index.md) | A mapped append was refused because of an unpublished job |
| [airflow-self-read](bug-airflow-self-read.md) | A cleared task applied an update of its own table twice |
| [airflow-unnoticed-clear](bug-airflow-unnoticed-clear.md) | A cleared Airflow task published the inputs from before the clear |
| [allowed-locations-refuse-prefix](bug-allowed-locations-refuse-prefix.md) | `STAGEWRITE_ALLOWED_LOCATIONS` refused allowed prefixes |
| [api-changed-values](bug-api-changed-values.md) | The HTTP API changed numbers and text |
| [api-commit-skips-checks](bug-api-commit-skips-checks.md) | The Java API's commit skipped a job's own checks |
| [catalog-rollback-status](bug-catalog-rollback-status.md) | A job's status ignored an expiry or a cherry-pick after a rollback |
| [check-without-rows](bug-check-without-rows.md) | A check saw an empty `t` |
| [cleanup-after-drop](bug-cleanup-after-drop.md) | A cleanup that outlasted a drop deleted the files of a new job |
| [cluster-directory-copy](bug-cluster-directory-copy.md) | A copied cluster directory ran on the original's data |
| [cluster-trailing-slash](bug-cluster-trailing-slash.md) | A cluster read the object `events` for the input `events/` |
| [combined-key-ranges](bug-combined-key-ranges.md) | Combined key ranges lost or doubled rows |
| [commit-resent-after-age-limit](bug-commit-resent-after-age-limit.md) | A commit was resent after the age limit |
| [concurrent-cluster-start](bug-concurrent-cluster-start.md) | Two cluster starts orphaned nodes |
| [condition-columns](bug-condition-columns.md) | A condition read a column as NULL |
| [condition-guarded-twice](bug-condition-guarded-twice.md) | A condition on a nanosecond instant took minutes to plan |
| [converted-timestamps](bug-converted-timestamps.md) | Timestamps without a logical type lost their zone |
| [copied-check-not-repeated](bug-copied-check-not-repeated.md) | A check of a copied table did not run again after a rival's commit |
| [copy-adopts-foreign-manifests](bug-copy-adopts-foreign-manifests.md) | copy kept manifests that named the source's files |
| [copy-buffer-size](bug-copy-buffer-size.md) | copy ran out of memory in a small heap |
| [copy-expired-state-before-pointer](bug-copy-expired-state-before-pointer.md) | A killed copy made its target claim an expired job |
| [copy-follows-recreated-source](bug-copy-follows-recreated-source.md) | copy replaced a backup by an unrelated table |
| [copy-races-cleanup](bug-copy-races-cleanup.md) | gc on the target deleted files that copy had just written |
| [copy-skips-missing-files](bug-copy-skips-missing-files.md) | copy reported a backup that lacked files as complete |
| [copy-states-before-pointer](bug-copy-states-before-pointer.md) | A copy that did not finish left committed jobs in its target |
| [correction-skips-file](bug-correction-skips-file.md) | Corrections skipped files |
| [correlated-inequality](bug-correlated-inequality.md) | A correlated subquery read the inner column for the outer one |
| [credentials-after-rename](bug-credentials-after-rename.md) | Vended credentials were not renewed after a rename |
| [csv-declared-types](bug-csv-declared-types.md) | A declared CSV type changed values |
| [csv-empty-column](bug-csv-empty-column.md) | An empty CSV column failed a load without a remedy |
| [csv-header-and-totals](bug-csv-header-and-totals.md) | A CSV row was taken for a header, and a total for data |
| [csv-misreads](bug-csv-misreads.md) | Ordinary CSV files were misread |
| [csv-total-after-labelled-row](bug-csv-total-after-labelled-row.md) | A first row with a word like "Total" hid the real total |
| [csv-total-numeric-null](bug-csv-total-numeric-null.md) | A numeric NULL marker hid a total |
| [csv-total-with-refund](bug-csv-total-with-refund.md) | A refund hid an unlabelled total |
| [csv-unlabelled-totals](bug-csv-unlabelled-totals.md) | Two kinds of unlabelled total were data |
| [cte-computed-twice](bug-cte-computed-twice.md) | A CTE with several references was computed for each |
| [decimal-sum-scale](bug-decimal-sum-scale.md) | A decimal sum lost its scale in a local query |
| [deduplication-null-key](bug-deduplication-null-key.md) | Deduplication kept the row whose sort key is NULL |
| [delete-bucket-race](bug-delete-bucket-race.md) | A PUT and the deletion of its bucket both succeeded |
| [delete-check-not-repeated](bug-delete-check-not-repeated.md) | A delete's check did not run again after a rival's commit |
| [delete-ignores-sql](bug-delete-ignores-sql.md) | The API's `DELETE` ignored its `sql` |
| [deleted-small-objects](bug-deleted-small-objects.md) | Deleting small objects freed no space |
| [deletes-refused-in-batch](bug-deletes-refused-in-batch.md) | A full store refused deletes |
| [describe-large-table](bug-describe-large-table.md) | DESCRIBE was refused on a large table |
| [directory-values](bug-directory-values.md) | Directories and empty files changed values and types |
| [drop-of-copy-follows-link](bug-drop-of-copy-follows-link.md) | drop of a copied table deleted the original's data files |
| [drop-of-unfinished-backup-follows-link](bug-drop-of-unfinished-backup-follows-link.md) | `drop` of an unfinished backup deleted the live table's files |
| [drop-removes-parent](bug-drop-removes-parent.md) | drop removed the directory above a local table |
| [dropped-partition-source](bug-dropped-partition-source.md) | A correction restored deleted rows |
| [duration-unit-case](bug-duration-unit-case.md) | --older-than 1M meant one minute |
| [empty-plan-json](bug-empty-plan-json.md) | An empty serialized plan counted as success |
| [expire-after-drop](bug-expire-after-drop.md) | An expiry that outlasted a drop marked a new job as committed |
| [expire-refuses-doubled-job](bug-expire-refuses-doubled-job.md) | `expire` refused a table in which one job id was published twice |
| [expiry-before-publication](bug-expiry-before-publication.md) | expire counted from before a version was superseded |
| [file-restored-from-copy](bug-file-restored-from-copy.md) | verify accepted a manifest list that was taken from a copy |
| [first-loads-conflict](bug-first-loads-conflict.md) | Loads of different days conflicted on a new table |
| [followers-fill-reserve](bug-followers-fill-reserve.md) | A leader filled the disks of both followers |
| [former-name-hides-input](bug-former-name-hides-input.md) | A copied table's former name hid an input from a job's check |
| [fractional-limit](bug-fractional-limit.md) | A local query truncated LIMIT 10.6 |
| [full-store-purges-needed-log](bug-full-store-purges-needed-log.md) | A full store purged log entries that a stopped node needed |
| [guard-in-lists-quadratic](bug-guard-in-lists-quadratic.md) | Planning took quadratic time in the number of IN lists |
| [guard-json-as-text](bug-guard-json-as-text.md) | A guard took JSON for text |
| [guard-other-forms](bug-guard-other-forms.md) | Four guards missed other forms of their defects |
| [guard-refusals-too-broad](bug-guard-refusals-too-broad.md) | Guards refused correct queries |
| [guard-repeated-key](bug-guard-repeated-key.md) | A guard rewrote a grouping key, but not its repetition |
| [guard-repeats-random](bug-guard-repeats-random.md) | A guard evaluated random() several times for one row |
| [head-404](bug-head-404.md) | A gateway's 404 made repair drop an intact version |
| [hidden-snapshots](bug-hidden-snapshots.md) | `gc` deleted the files of a snapshot that its catalog hides |
| [hidden-undecodable-name](bug-hidden-undecodable-name.md) | A hidden file with a Latin-1 name refused its directory |
| [ignored-options-in-upgrade](bug-ignored-options-in-upgrade.md) | An older coordinator ignored a new client's options |
| [ignored-request-headers](bug-ignored-request-headers.md) | The store ignored conditions and options |
| [input-assumptions](bug-input-assumptions.md) | Input faults that leave no evidence |
| [intact-object-lost](bug-intact-object-lost.md) | An intact object was reported as lost |
| [job-ids-after-rename](bug-job-ids-after-rename.md) | A renamed catalog table forgot its job ids |
| [job-ids-of-other-table](bug-job-ids-of-other-table.md) | A job was reported as committed in a table that lacks its rows |
| [killed-verify-blocks-copy](bug-killed-verify-blocks-copy.md) | A killed verify stopped later backups |
| [least-of-intervals](bug-least-of-intervals.md) | least() billed 30 hours as 48 |
| [lost-state-doubles-append](bug-lost-state-doubles-append.md) | A lost state let an expired append commit again |
| [missing-locale](bug-missing-locale.md) | A missing locale changed non-ASCII arguments |
| [multipart-checksums](bug-multipart-checksums.md) | A multipart completion ignored checksums |
| [name-mapping](bug-name-mapping.md) | A new column was missing from a table's name mapping |
| [nan-partition](bug-nan-partition.md) | A partition overwrite kept the rows of a NaN with the other sign |
| [nanosecond-cast-of-alias](bug-nanosecond-cast-of-alias.md) | A cast of an aliased cast converted an instant twice |
| [nanosecond-casts-round](bug-nanosecond-casts-round.md) | Casts of nanosecond times and nested values rounded up |
| [nanosecond-instant-cast](bug-nanosecond-instant-cast.md) | A cast of a nanosecond instant ignored the time zone |
| [nanosecond-instant-local-date](bug-nanosecond-instant-local-date.md) | A nanosecond instant was compared with a date in UTC |
| [nanosecond-type-by-text](bug-nanosecond-type-by-text.md) | The SQL's text chose a column's time unit |
| [nfs-mount-options](bug-nfs-mount-options.md) | A table on NFS with default options was not refused |
| [numeric-tag](bug-numeric-tag.md) | A tag of digits selected the version with that number |
| [order-after-other-window](bug-order-after-other-window.md) | `row_number() OVER ()` saw the rows after another window of its SELECT |
| [order-after-unnest](bug-order-after-unnest.md) | The elements of `unnest` above a sorted subquery were shuffled |
| [order-of-sorted-union-branch](bug-order-of-sorted-union-branch.md) | A sorted branch of UNION ALL was sorted in each batch alone |
| [order-of-union-branches](bug-order-of-union-branches.md) | An aggregate saw the branches of UNION ALL in another order |
| [order-under-long-in-list](bug-order-under-long-in-list.md) | A long IN list lost the input order |
| [orphan-cleaner-during-job](bug-orphan-cleaner-during-job.md) | A version was published after an orphan cleaner had deleted its file |
| [parameter-unicode-space](bug-parameter-unicode-space.md) | A parameter lost its Unicode spaces |
| [parquet-group-ids](bug-parquet-group-ids.md) | `FileMetrics.ofParquet` accepted a wrong struct id |
| [partial-date-guards](bug-partial-date-guards.md) | Three guards of date arithmetic were partial |
| [partition-keys](bug-partition-keys.md) | Partition keys failed for ENUM and nanosecond values |
| [pass-range-overflow](bug-pass-range-overflow.md) | The passes of a batch that ran out of memory overflowed an `int` |
| [planner-threads-deadlock](bug-planner-threads-deadlock.md) | Resumed jobs with large checks deadlocked planning |
| [pointer-record-gap-after-upgrade](bug-pointer-record-gap-after-upgrade.md) | Commits of 0.1.0 left a gap that hid a restored pointer |
| [progress-recreates-dropped-table](bug-progress-recreates-dropped-table.md) | Python's `get_progress` published a dropped table again |
| [pruning-converted-values](bug-pruning-converted-values.md) | Pruning dropped matching rows |
| [range-join-spellings](bug-range-join-spellings.md) | Other spellings of a range semi-join lost rows and NULLs |
| [range-semi-join-quadratic](bug-range-semi-join-quadratic.md) | A guarded range semi-join took quadratic time |
| [refused-write-applied](bug-refused-write-applied.md) | A write that answered 507 was applied |
| [registry-commits-other-job](bug-registry-commits-other-job.md) | A successor committed another job with a registered id |
| [remembered-outcome](bug-remembered-outcome.md) | A coordinator's memory answered for the store |
| [renamed-partition-field](bug-renamed-partition-field.md) | Every job conflicted after a partition field was renamed |
| [repair-publishes-missing-files](bug-repair-publishes-missing-files.md) | repair made a version current whose files were missing |
| [replacement-join](bug-replacement-join.md) | A replacement asked only one member to admit it |
| [respelled-manifest-paths](bug-respelled-manifest-paths.md) | A commit respelled another engine's manifest paths |
| [restart-ignored](bug-restart-ignored.md) | `--restart` was ignored during planning or a check |
| [restored-intent](bug-restored-intent.md) | A restored intent published a version without its files |
| [restored-open-job](bug-restored-open-job.md) | A restored open job mixed two computations of a stage |
| [retyped-column-name-mapping](bug-retyped-column-name-mapping.md) | A retyped column read NULL in the imported files of earlier versions |
| [reverted-schema-change](bug-reverted-schema-change.md) | A commit reverted another engine's schema change |
| [rewrite-copies-damage](bug-rewrite-copies-damage.md) | A rewrite gave damaged data a valid checksum |
| [rewrite-sort-order](bug-rewrite-sort-order.md) | Rewritten files ignored a nested or new sort order |
| [running-filtered-count](bug-running-filtered-count.md) | A running count(*) FILTER took quadratic time |
| [self-read-after-base](bug-self-read-after-base.md) | A job read a later version than its base |
| [self-read-under-other-name](bug-self-read-under-other-name.md) | A job did not recognize its own table |
| [short-jobs-starve-long-batch](bug-short-jobs-starve-long-batch.md) | Short jobs preempted a long batch without limit |
| [single-node-log-damage](bug-single-node-log-damage.md) | A single node took log damage for a torn append |
| [single-node-log-end](bug-single-node-log-end.md) | A single node started on a log that had lost its end |
| [spark-dynamic-retry](bug-spark-dynamic-retry.md) | The retry of a committed dynamic overwrite failed in Spark |
| [spark-intact-cache](bug-spark-intact-cache.md) | A Spark write discarded an intact cache |
| [spark-large-cached-rdds](bug-spark-large-cached-rdds.md) | Spark refused a join of cached RDDs that did not fit in memory |
| [spark-nanosecond-column](bug-spark-nanosecond-column.md) | A Spark append stored microseconds in a nanosecond column |
| [spark-nested-cache](bug-spark-nested-cache.md) | Spark mixed two computations of a nested cached DataFrame |
| [spark-nested-rdd](bug-spark-nested-rdd.md) | Spark mixed two computations of a persisted RDD |
| [spark-relative-path](bug-spark-relative-path.md) | Spark skipped a write whose relative path named another directory |
| [spark-reused-job-id](bug-spark-reused-job-id.md) | Spark skipped another query under a committed job id |
| [spark-self-read-through-link](bug-spark-self-read-through-link.md) | Spark missed a scan of its own table behind a symbolic link |
| [spark-spill-order](bug-spark-spill-order.md) | A Spark task wrote unsorted files after a spill |
| [spark-stream-replay](bug-spark-stream-replay.md) | Spark refused the retry of a query with BETWEEN or nullif |
| [spark-zombie-map-task](bug-spark-zombie-map-task.md) | A zombie map task changed a shuffle under a Spark write |
| [spec-id-taken-by-rival](bug-spec-id-taken-by-rival.md) | A job's manifests stated a rival's spec id |
| [stale-registry](bug-stale-registry.md) | A successor committed a job that had failed |
| [stale-replica-health](bug-stale-replica-health.md) | A stale replica reported ready |
| [startup-cache-deleted](bug-startup-cache-deleted.md) | A command deleted the startup cache of running nodes |
| [status-pages](bug-status-pages.md) | The status and job pages stated false outcomes |
| [stored-check-after-copy](bug-stored-check-after-copy.md) | A stored check did not find its table after a copy to another name |
| [stored-check-earlier-release](bug-stored-check-earlier-release.md) | Release 0.1.0 committed without running a stored check |
| [stored-check-set-during-commit](bug-stored-check-set-during-commit.md) | A stored check that was set during a commit was skipped |
| [struct-flag-filter](bug-struct-flag-filter.md) | A filter on the BOOLEAN field of a struct kept NULLs |
| [submission-lost-in-failover](bug-submission-lost-in-failover.md) | A client got the outcome of another submission |
| [sum-over-outer-join](bug-sum-over-outer-join.md) | HAVING on a sum above an outer join lost every row |
| [symbolic-link-in-metadata](bug-symbolic-link-in-metadata.md) | One commit through a symbolic link made a table depend on it |
| [table-token-and-restrictions](bug-table-token-and-restrictions.md) | A catalog table's token and read restrictions were ignored |
| [tables-around-a-prefix](bug-tables-around-a-prefix.md) | A prefix read the dead files of a table |
| [time-zone-minutes](bug-time-zone-minutes.md) | The time zone UTC+05:30 lost its minutes |
| [truncated-infinity](bug-truncated-infinity.md) | An infinite nanosecond timestamp became finite |
| [truncated-nanoseconds](bug-truncated-nanoseconds.md) | Nanoseconds were truncated before the query |
| [truncated-output](bug-truncated-output.md) | A command exited 0 with part of its output |
| [undecodable-file-names](bug-undecodable-file-names.md) | Local files with undecodable names were skipped |
| [unguarded-defects](bug-unguarded-defects.md) | The listed defects without a guard published wrong rows |
| [unlisted-defects](bug-unlisted-defects.md) | Seven defects that docs/engine.md did not list |
| [unread-column-is-null](bug-unread-column-is-null.md) | A column that the planner thought unread was NULL |
| [upgraded-table-lost-pointer](bug-upgraded-table-lost-pointer.md) | An open append replaced an upgraded table that had lost its pointer |
| [uploads-consume-reserve](bug-uploads-consume-reserve.md) | Concurrent uploads used up the reserve |
| [variant-inputs](bug-variant-inputs.md) | Variants lost their instants, or all fields |
| [verify-row-lineage](bug-verify-row-lineage.md) | `verify` took row lineage columns for damage |
| [wide-pivot](bug-wide-pivot.md) | A wide PIVOT ran in one batch, or planned for minutes |
| [widened-key-or-column](bug-widened-key-or-column.md) | A correction missed a rival's rows of a wider type |
| [window-input-computed-twice](bug-window-input-computed-twice.md) | A window over a GROUP BY lost rows |
| [wrong-base-in-checks](bug-wrong-base-in-checks.md) | `base` had an old schema, or was another version |
| [airflow-commit-without-task](bug-airflow-commit-without-task.md) | The job of a killed task, or of an equal map index, committed |
| [backup-cannot-restore-elsewhere](bug-backup-cannot-restore-elsewhere.md) | Another tool's backup could not be restored at a new location |
| [batch-kills-workers](bug-batch-kills-workers.md) | A batch that killed its worker was redelivered without limit |
| [cancelled-upload-keeps-slot](bug-cancelled-upload-keeps-slot.md) | A cancelled attempt kept its slot while the store did not answer |
| [check-with-full-directory](bug-check-with-full-directory.md) | A check failed when the coordinator's temporary directory was full |
| [columns-of-several-types](bug-columns-of-several-types.md) | A guard rewrote COLUMNS for one of its types |
| [copy-keeps-damaged-file](bug-copy-keeps-damaged-file.md) | A repeated copy kept a damaged file of the backup |
| [correlated-intervals](bug-correlated-intervals.md) | A correlated subquery saw one month for 30 days |
| [corrupt-vote-blocks-single-node](bug-corrupt-vote-blocks-single-node.md) | A corrupt vote file left a single node unready |
| [csv-first-row-and-small-totals](bug-csv-first-row-and-small-totals.md) | A CSV row of statuses was lost, and small totals were data |
| [duplicate-attempt-starves-job](bug-duplicate-attempt-starves-job.md) | Duplicates of one endless batch starved another job |
| [error-names-input-file](bug-error-names-input-file.md) | A failed conversion did not name its file |
| [files-after-widened-partition](bug-files-after-widened-partition.md) | files failed for a version from before a partition column was widened |
| [gc-leaves-temporary-files](bug-gc-leaves-temporary-files.md) | gc left the temporary file of a killed local pointer update |
| [guards-refuse-valid-sql](bug-guards-refuse-valid-sql.md) | Guards refused SQL that 0.2.0 ran |
| [implicit-nanosecond-casts](bug-implicit-nanosecond-casts.md) | An implicit cast rounded nanoseconds |
| [int96-nanoseconds](bug-int96-nanoseconds.md) | INT96 without an Arrow schema lost its nanoseconds |
| [interrupted-copy-not-droppable](bug-interrupted-copy-not-droppable.md) | drop refused an interrupted first copy |
| [job-kills-coordinators](bug-job-kills-coordinators.md) | A job that stopped coordinators after loading was never suspended |
| [job-token-reads-node-files](bug-job-token-reads-node-files.md) | The job token read every local file of the nodes |
| [join-filter-ignores-abort](bug-join-filter-ignores-abort.md) | An aborted job's join filter blocked later jobs |
| [large-report](bug-large-report.md) | A report above 256 MiB was redelivered without limit |
| [long-error-message-kills-engine](bug-long-error-message-kills-engine.md) | A long error message ended the engine process |
| [manifest-failure-hangs-job](bug-manifest-failure-hangs-job.md) | A manifest that could not be encoded left its job running for ever |
| [md5-setting-ignored-by-delete](bug-md5-setting-ignored-by-delete.md) | Bulk deletes ignored the MD5 setting |
| [nanosecond-cast-not-recognized](bug-nanosecond-cast-not-recognized.md) | A job failed although it only cast its nanoseconds |
| [open-partitions-multiply-files](bug-open-partitions-multiply-files.md) | Many open partitions multiplied the files |
| [prefix-evidence](bug-prefix-evidence.md) | A prefix gave superseded or missing rows despite evidence |
| [pyiceberg-cannot-change-table](bug-pyiceberg-cannot-change-table.md) | pyiceberg could not delete from a catalog table after a job had written it |
| [rare-engine-defects](bug-rare-engine-defects.md) | The unnamed rare defects of DuckDB |
| [read-token-shows-sql](bug-read-token-shows-sql.md) | The read token shows each job's SQL |
| [repair-races-upload](bug-repair-races-upload.md) | A repair failed with "is already stored" |
| [repair-refuses-edited-pointer](bug-repair-refuses-edited-pointer.md) | repair refused a pointer that echo had written, and misreported discarded jobs |
| [required-column-metrics](bug-required-column-metrics.md) | `FileMetrics.ofParquet` accepted a NULL in a required column |
| [restarts-with-progress](bug-restarts-with-progress.md) | Ten restarts of stages stopped a job that made progress |
| [restored-job-meets-reused-version](bug-restored-job-meets-reused-version.md) | A restored job replaced a commit that had reused the number of its base |
| [rewrite-foreign-damage](bug-rewrite-foreign-damage.md) | A rewrite copied the damage of another engine's file |
| [rollback-keeps-wrong-layout](bug-rollback-keeps-wrong-layout.md) | rollback restored neither the sort order nor the names of partition fields |
| [running-interval-extreme](bug-running-interval-extreme.md) | A running min or max of intervals was wrong in a divided window |
| [second-accept-leaves-job-aborted](bug-second-accept-leaves-job-aborted.md) | Accepting a later pointer again left an expired, published job aborted |
| [single-node-loses-last-entry](bug-single-node-loses-last-entry.md) | A single node lost its last acknowledged entry |
| [small-window-objects-flood-store](bug-small-window-objects-flood-store.md) | Small exchange objects flooded the store |
| [snapshot-keeps-conflicting-tail](bug-snapshot-keeps-conflicting-tail.md) | A received snapshot kept a conflicting log |
| [snapshot-transfer-repeats](bug-snapshot-transfer-repeats.md) | A snapshot transfer repeated under steady writes |
| [spark-cache-and-its-rdd](bug-spark-cache-and-its-rdd.md) | Spark mixed a cache with an RDD of its earlier computation |
| [spark-hidden-self-read](bug-spark-hidden-self-read.md) | A Spark overwrite replaced a commit after an indirect read of its table |
| [spark-micro-batch-rdd](bug-spark-micro-batch-rdd.md) | Spark skipped a second write of one micro-batch |
| [spark-partly-computed-rdd](bug-spark-partly-computed-rdd.md) | A Spark write cleared the cache of a partly computed RDD |
| [spark-python-digest](bug-spark-python-digest.md) | PySpark retries were refused, and Python broadcasts were not compared |
| [stage-other-rows](bug-stage-other-rows.md) | A replay of `job stage` with other rows looked like a retry |
| [stalled-disk-exhausts-buffers](bug-stalled-disk-exhausts-buffers.md) | A stalled disk exhausted its node's buffers |
| [states-expired-by-earlier-release](bug-states-expired-by-earlier-release.md) | An id that an earlier release had expired depended on one object |
| [store-survives-uncaught-error](bug-store-survives-uncaught-error.md) | An error ended a store node's task unnoticed |
| [stored-column-and-directory](bug-stored-column-and-directory.md) | A stored column without usable statistics beat its directory |
| [thread-limit](bug-thread-limit.md) | A thread limit stalled a coordinator, or failed its commit |
| [timeout-while-planning](bug-timeout-while-planning.md) | `--timeout` had no effect during planning |
| [underestimated-result-not-sorted](bug-underestimated-result-not-sorted.md) | An underestimated result was not sorted across files |
| [unmasked-body-replaced](bug-unmasked-body-replaced.md) | The file of another body was served for a body of release 0.1.0 |
| [airflow-input-replaced-after-staging](bug-airflow-input-replaced-after-staging.md) | A task failed if an input was replaced before its commit |
| [airflow-kill-during-checks](bug-airflow-kill-during-checks.md) | A task that was killed during its job's checks still published |
| [airflow-recreated-run](bug-airflow-recreated-run.md) | The overwrite of a recreated run wrote nothing |
| [airflow-renamed-task](bug-airflow-renamed-task.md) | A renamed task appended again after a clear |
| [airflow-shifted-item-and-sql](bug-airflow-shifted-item-and-sql.md) | A mapped append doubled an item after its SQL had changed |
| [allowed-root-directory](bug-allowed-root-directory.md) | `/` as an allowed location allowed nothing |
| [chained-calls-unguarded](bug-chained-calls-unguarded.md) | Guards missed the first argument of a chained call |
| [columns-replacement-lost](bug-columns-replacement-lost.md) | An expanded COLUMNS lost its REPLACE |
| [completion-repeated-across-upgrade](bug-completion-repeated-across-upgrade.md) | A multipart completion that was repeated across an upgrade got 404 |
| [concurrent-transfers-exhaust-memory](bug-concurrent-transfers-exhaust-memory.md) | Concurrent transfers exhausted a store node's memory |
| [copy-cannot-replace-lost-object](bug-copy-cannot-replace-lost-object.md) | `copy` stopped at a backup's object that the store had lost |
| [copy-with-stale-listing](bug-copy-with-stale-listing.md) | A repeated `copy` left a backup that needed `repair` |
| [correlated-interval-names](bug-correlated-interval-names.md) | The guard of correlated intervals matched references by name |
| [csv-statistic-words](bug-csv-statistic-words.md) | A CSV row was refused as a total because a later cell read `min` |
| [deep-sql-crashes-caller](bug-deep-sql-crashes-caller.md) | Deep SQL ended the JVM of a Java caller |
| [encryption-exit-code](bug-encryption-exit-code.md) | Encryption settings for the bundled store gave exit code 1 |
| [error-names-file-of-number](bug-error-names-file-of-number.md) | A failed conversion of a number did not name its file |
| [failure-without-message](bug-failure-without-message.md) | A failure without a message could not be decoded |
| [full-node-needs-snapshot](bug-full-node-needs-snapshot.md) | A full node that missed tens of thousands of deletes needed a snapshot |
| [huge-string-in-page](bug-huge-string-in-page.md) | The scan could exhaust the heap on one huge string |
| [int96-decoding-cost](bug-int96-decoding-cost.md) | `INT96` of other writers than Spark was slow |
| [join-filter-blocks-reads](bug-join-filter-blocks-reads.md) | A slow join filter blocked the reads of other jobs |
| [large-list-ends-engine](bug-large-list-ends-engine.md) | A large list in an exchange ended the engine process |
| [nanosecond-overloads](bug-nanosecond-overloads.md) | Valid SQL over nanoseconds and collated text was refused |
| [null-below-none-directory](bug-null-below-none-directory.md) | NULLs below `k=None` were refused |
| [orderly-failovers-suspend-job](bug-orderly-failovers-suspend-job.md) | Orderly failovers suspended a job and delayed its timeout |
| [python-resend-after-drop](bug-python-resend-after-drop.md) | Python sent the job of a dropped table again |
| [remaining-engine-defects](bug-remaining-engine-defects.md) | The last listed defects of DuckDB published wrong rows |
| [required-nested-null](bug-required-nested-null.md) | `FileMetrics.ofParquet` accepted a NULL in a required nested field |
| [rewrite-nested-damage](bug-rewrite-nested-damage.md) | A rewrite checked few columns of another engine's file, and slowly |
| [scratch-lock-race](bug-scratch-lock-race.md) | A process deleted the scratch directory of another that was alive |
| [status-after-rename-and-back](bug-status-after-rename-and-back.md) | `job status` showed a committed job as open |
| [summarize-large-table](bug-summarize-large-table.md) | SUMMARIZE was refused on a large table |
| [table-in-foreign-location](bug-table-in-foreign-location.md) | `drop` could delete the metadata of another engine's table |
| [timeout-delays-other-checks](bug-timeout-delays-other-checks.md) | A timeout in planning made other jobs' checks wait |
| [total-size-counts-delete-files](bug-total-size-counts-delete-files.md) | `total-files-size` counted removed delete files |
| [unmasked-body-without-digest](bug-unmasked-body-without-digest.md) | A replaced body of release 0.1.0 was served if no digest could verify it |
| [unsampled-backfill](bug-unsampled-backfill.md) | A backfill between the sampled batches multiplied files |
| [where-with-collated-result](bug-where-with-collated-result.md) | `--where` accepted rows that matched only under a collation |
| [worker-losses-stop-job](bug-worker-losses-stop-job.md) | Preemptions and one crashing worker stopped a healthy job |
| [csv-total-after-median](bug-csv-total-after-median.md) | A CSV total was published after an average or a median |
| [range-read-hashes-body](bug-range-read-hashes-body.md) | A range read of a 0.1.0 body hashed the whole body |
| [spark-evicted-stages](bug-spark-evicted-stages.md) | A Spark write cleared an intact cache after many stages |
| [spark-refused-retries](bug-spark-refused-retries.md) | True retries of a committed Spark job were refused |
| [spark-self-read-call-sites](bug-spark-self-read-call-sites.md) | A Spark overwrite replaced a commit after more forms of indirect read |
| [aggregate-order-after-spill](bug-aggregate-order-after-spill.md) | last() and string_agg() lost the order of their rows |
| [python-paused-coordinator](bug-python-paused-coordinator.md) | An Airflow task waited for a paused coordinator |
| [rewrite-accepts-extreme-value](bug-rewrite-accepts-extreme-value.md) | A rewrite accepted a damaged value far outside its bounds |
| [spark-digest-omissions](bug-spark-digest-omissions.md) | Spark skipped two kinds of other query, and refused a retry of local rows |
| [verification-of-long-lists](bug-verification-of-long-lists.md) | The verification of another engine's long lists ran out of memory |
| [crash-isolation-blocks-job](bug-crash-isolation-blocks-job.md) | A job waited for ever beside an idle worker that had been restarted |
| [direct-reads-exhaust-memory](bug-direct-reads-exhaust-memory.md) | Concurrent reads of new data files exhausted a store node's direct memory |
| [failed-worker-avoided-beside-hanging-worker](bug-failed-worker-avoided-beside-hanging-worker.md) | One failed attempt kept a hung batch from the only healthy worker |
| [launcher-uses-partial-library](bug-launcher-uses-partial-library.md) | A command started with a library that another was deleting |
| [retained-log-fills-returning-node](bug-retained-log-fills-returning-node.md) | The log that was kept for a full node filled its disk |
| [stalled-uploads-hold-permits](bug-stalled-uploads-hold-permits.md) | Stalled senders blocked every large upload for 5 minutes |
| [airflow-removed-task-search](bug-airflow-removed-task-search.md) | The search for renamed tasks failed two valid Airflow tasks |
| [compact-rewrites-long-sort-keys](bug-compact-rewrites-long-sort-keys.md) | compact does not converge on sort strings that share 16 characters |
| [csv-total-of-two-amounts](bug-csv-total-of-two-amounts.md) | An unlabelled total of two long amounts was published |
| [delete-evaluates-skipped-operand](bug-delete-evaluates-skipped-operand.md) | A delete failed on an operand that its condition skips |
| [first-row-after-spill](bug-first-row-after-spill.md) | any_value and DISTINCT ON chose a later row after a spill |
| [last-loses-sign-of-zero](bug-last-loses-sign-of-zero.md) | A grouped first() or last() returned 0.0 for -0.0 |
| [local-query-ignores-union-order](bug-local-query-ignores-union-order.md) | A local query read the branches of UNION ALL in another order |
| [pivot-order-after-spill](bug-pivot-order-after-spill.md) | A local PIVOT with last() returned an earlier row after a spill |
| [replaced-column-named-by-guard](bug-replaced-column-named-by-guard.md) | A replaced column was named by the text of a guard |
| [spark-broadcast-cache](bug-spark-broadcast-cache.md) | Spark mixed a cache with an RDD's broadcast of its earlier computation |
| [spark-list-slices](bug-spark-list-slices.md) | Spark skipped a write that differed only in the slices of a list |
| [spark-rdd-retry-state](bug-spark-rdd-retry-state.md) | Spark refused the retry of the RDD of an Iceberg table or a Parquet file |
| [spark-repeated-path](bug-spark-repeated-path.md) | Spark skipped a write whose RDD listed a file twice |
| [spark-self-read-attribution](bug-spark-self-read-attribution.md) | Spark attributed an overwrite's rows to the wrong read |
| [spark-self-read-without-snapshot](bug-spark-self-read-without-snapshot.md) | A Spark overwrite replaced a commit after a read that names no snapshot |
| [string-agg-memory](bug-string-agg-memory.md) | string_agg of a large group ran out of memory |
| [abort-of-expired-job](bug-abort-of-expired-job.md) | An abort succeeded for a published job whose state had been restored |
| [catalog-gateway-404](bug-catalog-gateway-404.md) | A gateway's 404 was taken for a dropped catalog table |
| [catalog-token-not-renewed](bug-catalog-token-not-renewed.md) | A node never replaced an expired catalog token |
| [cleanup-of-republished-job](bug-cleanup-of-republished-job.md) | A job's cleanup deleted live files if its id had been published twice |
| [denied-table-log](bug-denied-table-log.md) | A prefix inside a table was read if the table's log could not be listed |
| [duplicate-waits-behind-hung-attempt](bug-duplicate-waits-behind-hung-attempt.md) | A duplicate that waited behind a hung attempt blocked its batch |
| [failing-batch-beside-hung-fetch](bug-failing-batch-beside-hung-fetch.md) | A batch that failed on every working worker never stopped its job |
| [foreign-table-behind-listing](bug-foreign-table-behind-listing.md) | `drop` and `gc` deleted another engine's metadata after an incomplete listing |
| [full-node-loses-short-log](bug-full-node-loses-short-log.md) | A full node that missed 10 MB of log was sent a snapshot of 57 MB |
| [import-after-retyped-column](bug-import-after-retyped-column.md) | Files that were imported after a column was retyped read NULL in it |
| [large-stored-objects-flood-store](bug-large-stored-objects-flood-store.md) | Short ranges of stored exchange objects above 1 MiB flooded the store |
| [large-strings-exhaust-heap](bug-large-strings-exhaust-heap.md) | A few strings of several megabytes exhausted the heap |
| [launcher-misses-edit-during-build](bug-launcher-misses-edit-during-build.md) | The launcher did not rebuild a source that changed during a build |
| [lost-node-holds-permits](bug-lost-node-holds-permits.md) | A lost store node held its peers' upload permits for 2 minutes |
| [lost-state-in-catalog](bug-lost-state-in-catalog.md) | A lost state let an append commit again after a catalog had expired it |
| [order-in-correlated-subquery](bug-order-in-correlated-subquery.md) | A correlated subquery lost the order of its rows |
| [profile-false-counts](bug-profile-false-counts.md) | A profile stated too few rows after a failover or a resumption |
| [recreated-input-without-credentials](bug-recreated-input-without-credentials.md) | A worker got no credentials for an input table that was created again |
| [repair-undoes-repeated-rollback](bug-repair-undoes-repeated-rollback.md) | repair undid a rollback that had been repeated after a kill |
| [request-delayed-across-drop](bug-request-delayed-across-drop.md) | A request that is delayed across `drop` reaches the next table |
| [rollback-target-expired](bug-rollback-target-expired.md) | A rolled-back job read as committed once the rollback's target had expired |
| [row-ids-and-sort-order-id](bug-row-ids-and-sort-order-id.md) | Rewritten rows get new row ids, and sorted files state no sort order |
| [three-hung-attempts](bug-three-hung-attempts.md) | Three hung attempts kept a batch from a healthy worker |
| [timeout-at-refused-location](bug-timeout-at-refused-location.md) | A timeout or abort did not end planning at a refused location |
| [unfinished-copy-read-as-prefix](bug-unfinished-copy-read-as-prefix.md) | A job read an unfinished copy as a prefix of Parquet files |
| [abort-acknowledged-without-state](bug-abort-acknowledged-without-state.md) | An abort was acknowledged although a catalog's denial kept it from being stored |
| [airflow-nested-operators](bug-airflow-nested-operators.md) | Operators in one Airflow task shared a job id |
| [airflow-nested-retries](bug-airflow-nested-retries.md) | The retry of an overwrite inside an Airflow task failed |
| [archive-over-earlier-release](bug-archive-over-earlier-release.md) | An archive that was extracted over 0.2.0 ran the jars of both releases |
| [byte-stream-split](bug-byte-stream-split.md) | A fixed-length column in BYTE_STREAM_SPLIT failed a batch |
| [catalog-partition-names](bug-catalog-partition-names.md) | Two partition fields of a catalog table had one name |
| [columns-with-qualified-exclude](bug-columns-with-qualified-exclude.md) | COLUMNS with a qualified EXCLUDE was refused |
| [copy-after-lost-state](bug-copy-after-lost-state.md) | A repeated copy left a backup that asked for repair |
| [correlated-aggregates-misaligned](bug-correlated-aggregates-misaligned.md) | The aggregates of one correlated subquery saw different row orders |
| [csv-average-rating](bug-csv-average-rating.md) | The rating `Average` hid a CSV total, and caused refusals |
| [csv-time-range](bug-csv-time-range.md) | A CSV time range was read as a UTC offset |
| [drop-leaves-aborted-state](bug-drop-leaves-aborted-state.md) | `drop` could leave the state of a job that it had aborted |
| [dry-run-paused-coordinator](bug-dry-run-paused-coordinator.md) | `run --dry-run` waited for a paused coordinator |
| [explicit-partition-values](bug-explicit-partition-values.md) | `FileMetrics.ofParquet` accepted a partition that the footer disproved |
| [filter-below-distinct-on](bug-filter-below-distinct-on.md) | A filter ran before DISTINCT ON |
| [job-list-omits-rewritten-state](bug-job-list-omits-rewritten-state.md) | `jobs` omitted a job whose state was being rewritten |
| [local-order-under-in-subquery](bug-local-order-under-in-subquery.md) | A local query lost a sort below IN (subquery) |
| [ordered-union-blocks-filters](bug-ordered-union-blocks-filters.md) | A local UNION ALL cast rows that its WHERE excluded |
| [python-superseded-submission](bug-python-superseded-submission.md) | `get_progress` published a job that was only to be staged |
| [renamed-input-keeps-expired-credentials](bug-renamed-input-keeps-expired-credentials.md) | A worker kept the expired credentials of an input that was swapped by renames |
| [restore-reads-origin](bug-restore-reads-origin.md) | The repair of a moved backup of 0.1.0 needed the original store |
| [rollup-any-value-order](bug-rollup-any-value-order.md) | any_value ignored the row order in total rows |
| [slow-catalog-takeovers](bug-slow-catalog-takeovers.md) | A slow catalog made healthy coordinators replace each other |
| [sorted-cte-breaks-ties-twice](bug-sorted-cte-breaks-ties-twice.md) | Each reference to a sorted CTE broke its ties anew |
| [spark-cache-behind-two-rdds](bug-spark-cache-behind-two-rdds.md) | Spark mixed a cache with its broadcast if both were behind RDDs |
| [spark-concurrent-cache-fill](bug-spark-concurrent-cache-fill.md) | Spark refused a constant cache that two broadcasts had filled |
| [spark-foreach-accumulator](bug-spark-foreach-accumulator.md) | A Spark overwrite erased an append after a read into an accumulator |
| [spark-iceberg-split-order](bug-spark-iceberg-split-order.md) | Spark refused the retry of the RDD of an Iceberg table with several manifests |
| [spark-micro-batch-broadcast](bug-spark-micro-batch-broadcast.md) | A Spark overwrite erased an append after a stream had broadcast the table |
| [spark-rdd-after-rollback](bug-spark-rdd-after-rollback.md) | Spark refused each overwrite after an RDD action on a restored version |
| [spark-slices-behind-sql-rdd](bug-spark-slices-behind-sql-rdd.md) | Spark skipped a write with other slices behind a DataFrame's RDD |
| [staged-job-after-location-change](bug-staged-job-after-location-change.md) | A job staged before `SET LOCATION` failed without a remedy |
| [stored-check-after-catalog-rename](bug-stored-check-after-catalog-rename.md) | A stored check read an input after its table was renamed |
| [verify-counts-deleted-rows](bug-verify-counts-deleted-rows.md) | `verify` counted the rows of delete files |
| [wide-first-row-exceeds-memory](bug-wide-first-row-exceeds-memory.md) | Wide any_value and DISTINCT ON ran out of memory |
| [array-order-by-all](bug-array-order-by-all.md) | ARRAY(SELECT ... ORDER BY ALL) sorted by another column |
| [byte-stream-split-refuses-readable-columns](bug-byte-stream-split-refuses-readable-columns.md) | Readable columns were refused for BYTE_STREAM_SPLIT |
| [copied-properties-rebind-check](bug-copied-properties-rebind-check.md) | Copied properties made a stored check read its own table |
| [correlated-list-exceeds-memory](bug-correlated-list-exceeds-memory.md) | A correlated list() of an unnest ran out of memory, and many subqueries planned slowly |
| [correlated-order-guard-skips](bug-correlated-order-guard-skips.md) | The guard of correlated subqueries skipped some silently |
| [correlated-unnest-hash-order](bug-correlated-unnest-hash-order.md) | A correlated unnest of several rows followed their hashes |
| [csv-spaced-time-range](bug-csv-spaced-time-range.md) | One space turned a CSV column of time ranges into instants |
| [csv-total-after-group-averages](bug-csv-total-after-group-averages.md) | Averages of groups hid a CSV total |
| [disk-copies-exhaust-spill-space](bug-disk-copies-exhaust-spill-space.md) | Disk copies of stored exchange objects took the spill space |
| [distinct-on-blocks-key-filter](bug-distinct-on-blocks-key-filter.md) | A filter on a key of DISTINCT ON ran after the select list |
| [exported-sort-key-is-another-column](bug-exported-sort-key-is-another-column.md) | An exported sort key was another column of the same name |
| [last-returns-first-tie](bug-last-returns-first-tie.md) | last() returned the first of the rows that tie |
| [paused-restart-discards-staged-job](bug-paused-restart-discards-staged-job.md) | A paused coordinator's restart discarded its successor's staged job |
| [published-job-exits-as-invalid](bug-published-job-exits-as-invalid.md) | A published job exited as invalid input |
| [python-refusal-forgets-submission](bug-python-refusal-forgets-submission.md) | A refused `run_job` hid the outcome of `submit_job` |
| [slow-fetch-beside-failing-worker](bug-slow-fetch-beside-failing-worker.md) | One failing worker stopped a job during a slow fetch |
| [sorted-cte-makes-recursion-endless](bug-sorted-cte-makes-recursion-endless.md) | A sorted CTE kept LIMIT from ending a recursive CTE |
| [copied-check-reads-source-table](bug-copied-check-reads-source-table.md) | A copied stored check reads the input that has its source's name |
| [csv-average-ratings-refuse-last-row](bug-csv-average-ratings-refuse-last-row.md) | A last CSV row is refused if it is the sum of the rows that are not rated `Average` |
| [csv-total-after-abbreviated-averages](bug-csv-total-after-abbreviated-averages.md) | Group rows such as `Avg` hide a CSV total |
| [job-commit-of-published-job-is-invalid](bug-job-commit-of-published-job-is-invalid.md) | `job commit` exits 2 for a published job while its catalog answers 401 |
| [replaced-table-keeps-outcome-unknown](bug-replaced-table-keeps-outcome-unknown.md) | `run` always exits 5 for a COMMITTING job whose catalog table was replaced |
| [spark-cache-broadcast-by-earlier-query](bug-spark-cache-broadcast-by-earlier-query.md) | Spark refused a cache's RDD because an earlier query had broadcast the cache |
| [spark-iceberg-split-count](bug-spark-iceberg-split-count.md) | Spark skipped a write with another Iceberg split size |
| [spark-kryo-cache-copies](bug-spark-kryo-cache-copies.md) | With Kryo, Spark could not write a cache that two executors had filled |
| [spark-micro-batch-checkpoint](bug-spark-micro-batch-checkpoint.md) | A Spark overwrite with another thread's checkpoint of a micro-batch erased an append |
| [spark-rdd-before-rollback](bug-spark-rdd-before-rollback.md) | A Spark overwrite published rolled-back rows again |
| [spark-slices-and-union-refusals](bug-spark-slices-and-union-refusals.md) | Open: Spark refuses a retry with explicit slices, and a union with a newer collect() |
| [airflow-thread-pool-hangs](bug-airflow-thread-pool-hangs.md) | Airflow operators on a thread pool hung |
| [correlated-aggregate-runs-for-each-row](bug-correlated-aggregate-runs-for-each-row.md) | A correlated aggregate of sorted rows runs for each outer row |
| [correlated-last-collects-all-rows](bug-correlated-last-collects-all-rows.md) | A correlated last() of a sorted CTE is slow |
| [cte-named-like-column-is-refused](bug-cte-named-like-column-is-refused.md) | A sorted CTE with the name of a column is refused |
| [selective-filter-reorders-rows](bug-selective-filter-reorders-rows.md) | A selective filter changed the order that an aggregate saw |
| [correlated-limit-takes-any-row](bug-correlated-limit-takes-any-row.md) | A job's correlated LIMIT took any row of its key |
| [csv-unit-row](bug-csv-unit-row.md) | A CSV row of units was published |
| [distinct-on-hides-union-sort-key](bug-distinct-on-hides-union-sort-key.md) | DISTINCT ON hid the sort key of a union |
| [local-correlated-limit-takes-any-row](bug-local-correlated-limit-takes-any-row.md) | A local correlated LIMIT took any row of an input |
| [mixed-workers-reorder-exchange](bug-mixed-workers-reorder-exchange.md) | Workers of 0.1.0 beside newer ones change the row order |
| [slow-fetch-beside-two-failing-workers](bug-slow-fetch-beside-two-failing-workers.md) | Two failing workers stopped a job during a slow fetch |
| [tests-that-hide-faults](bug-tests-that-hide-faults.md) | Tests that could hide a fault |
| [accepted-pointer-omits-discarded-job](bug-accepted-pointer-omits-discarded-job.md) | `repair --accept-pointer` omits a discarded job of 0.1.0 |
| [hung-catalog-blocks-status-page](bug-hung-catalog-blocks-status-page.md) | A hung catalog blocked the status page and the metrics |
| [catalog-gateway-json-404](bug-catalog-gateway-json-404.md) | A gateway's 404 in Google's JSON format was taken for a dropped catalog table |
| [hung-catalog-blocks-other-jobs](bug-hung-catalog-blocks-other-jobs.md) | A hung catalog blocked the planning of other jobs |
| [vended-keys-outlive-table](bug-vended-keys-outlive-table.md) | Expired vended credentials stayed in use at a location that their table had left |
| [vended-reader-keys-block-writes](bug-vended-reader-keys-block-writes.md) | A catalog's read-only credentials block writes to the same table by path |
| [airflow-concurrent-overwrites](bug-airflow-concurrent-overwrites.md) | Concurrent overwrites of one table failed an Airflow task |
| [spark-dataframe-partition-count](bug-spark-dataframe-partition-count.md) | Spark skips a write that differs only in the partition count before `mapInArrow` |
| [spark-plan-text-settings](bug-spark-plan-text-settings.md) | Two Spark settings hid a `collect()` of the written table |
| [spark-sql-script-read](bug-spark-sql-script-read.md) | A Spark overwrite from a SQL script lost an append |
| [airflow-modified-input-file](bug-airflow-modified-input-file.md) | An Airflow task skipped the append of a refilled file |
| [csv-company-named-total](bug-csv-company-named-total.md) | A carrier named `Total Quality Logistics` refuses an ordinary CSV file |
| [csv-total-below-one-row-average](bug-csv-total-below-one-row-average.md) | A labelled CSV total below one row and its average was published |
| [job-list-after-rename](bug-job-list-after-rename.md) | A renamed catalog table listed no jobs, and Airflow appended twice |
| [spark-base-version-renews-read](bug-spark-base-version-renews-read.md) | A dynamic overwrite with `base-version` made an outdated read current |
| [subquery-filter-reorders-rows](bug-subquery-filter-reorders-rows.md) | A filter by a subquery changes the row order |
| [spark-mixed-read-renews-checkpoint](bug-spark-mixed-read-renews-checkpoint.md) | A dynamic overwrite that reads two versions makes the older read current |
| [starting-engine-outlives-worker](bug-starting-engine-outlives-worker.md) | A starting engine process briefly outlives its killed worker |
| [document-contradictions](document-contradictions.md) | Contradictions between the documents |
| [store-open-limits](store-open-limits.md) | Why the store's remaining known issues are open |
| [retest-of-later-fixes](retest-of-later-fixes.md) | Tests of the later fixes |
