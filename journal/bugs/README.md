# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. [Their cost in speed](../cost-of-correctness-fixes.md) was measured together.

| Entry | Bug |
|---|---|
| [document-contradictions](../document-contradictions.md) | Contradictions between the documents |
| [retest-of-later-fixes](../retest-of-later-fixes.md) | Tests of the later fixes |
| [store-open-limits](../store-open-limits.md) | Why the store's remaining known issues are open |
| [abort-acknowledged-without-state](abort-acknowledged-without-state.md) | An abort was acknowledged although a catalog's denial kept it from being stored |
| [abort-after-rename-and-back](abort-after-rename-and-back.md) | `job abort` aborted a job that had committed under another name of its table |
| [abort-before-catalog-table](abort-before-catalog-table.md) | A job that was aborted before its catalog table existed had no readable outcome |
| [abort-of-expired-job](abort-of-expired-job.md) | An abort succeeded for a published job whose state had been restored |
| [abort-while-planning](abort-while-planning.md) | `job abort` missed a job that was being planned |
| [aborted-statement](aborted-statement.md) | An aborted statement blocks its script |
| [accept-pointer-aborts-published-job](accept-pointer-aborts-published-job.md) | An interrupted repair left a published job aborted |
| [accept-pointer-record-gap](accept-pointer-record-gap.md) | repair --accept-pointer left a gap in the pointer records |
| [accept-pointer-reuses-version](accept-pointer-reuses-version.md) | repair --accept-pointer reused a version number |
| [accepted-pointer-omits-discarded-job](accepted-pointer-omits-discarded-job.md) | `repair --accept-pointer` omits a discarded job of 0.1.0 |
| [aggregate-in-lambda-fails](aggregate-in-lambda-fails.md) | An aggregate of a JSON lookup fails inside a lambda |
| [aggregate-order-after-spill](aggregate-order-after-spill.md) | last() and string_agg() lost the order of their rows |
| [airflow-clear-after-drop](airflow-clear-after-drop.md) | A cleared append succeeded after its table was dropped |
| [airflow-commit-without-task](airflow-commit-without-task.md) | The job of a killed task, or of an equal map index, committed |
| [airflow-concurrent-overwrites](airflow-concurrent-overwrites.md) | Concurrent overwrites of one table failed an Airflow task |
| [airflow-dropped-catalog-table](airflow-dropped-catalog-table.md) | A cleared task failed after its catalog table was dropped |
| [airflow-input-replaced-after-staging](airflow-input-replaced-after-staging.md) | A task failed if an input was replaced before its commit |
| [airflow-kill-during-checks](airflow-kill-during-checks.md) | A task that was killed during its job's checks still published |
| [airflow-map-index-gap](airflow-map-index-gap.md) | A mapped append doubled a file whose index fell by two |
| [airflow-mapped-append](airflow-mapped-append.md) | A cleared, mapped append omitted one file and doubled another |
| [airflow-modified-input-file](airflow-modified-input-file.md) | An Airflow task skipped the append of a refilled file |
| [airflow-moved-tag](airflow-moved-tag.md) | A cleared task published the earlier snapshot of a moved tag |
| [airflow-named-self-read](airflow-named-self-read.md) | A cleared task that read its table by name applied a charge twice |
| [airflow-nested-operators](airflow-nested-operators.md) | Operators in one Airflow task shared a job id |
| [airflow-nested-retries](airflow-nested-retries.md) | The retry of an overwrite inside an Airflow task failed |
| [airflow-open-job-of-other-index](airflow-open-job-of-other-index.md) | A mapped append was refused because of an unpublished job |
| [airflow-recreated-run](airflow-recreated-run.md) | The overwrite of a recreated run wrote nothing |
| [airflow-removed-task-search](airflow-removed-task-search.md) | The search for renamed tasks failed two valid Airflow tasks |
| [airflow-renamed-task](airflow-renamed-task.md) | A renamed task appended again after a clear |
| [airflow-self-read](airflow-self-read.md) | A cleared task applied an update of its own table twice |
| [airflow-shifted-item-and-sql](airflow-shifted-item-and-sql.md) | A mapped append doubled an item after its SQL had changed |
| [airflow-sigkill-during-checks](airflow-sigkill-during-checks.md) | A task that got SIGKILL during its checks still published |
| [airflow-thread-pool-hangs](airflow-thread-pool-hangs.md) | Airflow operators on a thread pool hung |
| [airflow-unnoticed-clear](airflow-unnoticed-clear.md) | A cleared Airflow task published the inputs from before the clear |
| [allowed-locations-refuse-prefix](allowed-locations-refuse-prefix.md) | `STAGEWRITE_ALLOWED_LOCATIONS` refused allowed prefixes |
| [allowed-root-directory](allowed-root-directory.md) | `/` as an allowed location allowed nothing |
| [alter-column-names](alter-column-names.md) | ALTER TABLE and earlier specs mishandled column names |
| [api-changed-values](api-changed-values.md) | The HTTP API changed numbers and text |
| [api-commit-skips-checks](api-commit-skips-checks.md) | The Java API's commit skipped a job's own checks |
| [archive-over-earlier-release](archive-over-earlier-release.md) | An archive that was extracted over 0.2.0 ran the jars of both releases |
| [array-order-by-all](array-order-by-all.md) | ARRAY(SELECT ... ORDER BY ALL) sorted by another column |
| [assignment-changes-stored-values](assignment-changes-stored-values.md) | INSERT, UPDATE and MERGE changed stored values |
| [assignment-drops-time-suffix](assignment-drops-time-suffix.md) | An assignment dropped `PM` or a zone's name from stored text |
| [attachment-during-planning](attachment-during-planning.md) | A submission attached to a job whose plan it had not compared |
| [backup-cannot-restore-elsewhere](backup-cannot-restore-elsewhere.md) | Another tool's backup could not be restored at a new location |
| [base-identified-by-number](base-identified-by-number.md) | A job took another snapshot or table for its base |
| [batch-kills-workers](batch-kills-workers.md) | A batch that killed its worker was redelivered without limit |
| [blocked-consumer-is-duplicated](blocked-consumer-is-duplicated.md) | A consumer that waited for lost input was duplicated at every tick |
| [bucket-root-warehouse-hides-tables](bucket-root-warehouse-hides-tables.md) | An upgrade hid the tables of the warehouse `s3://bucket/` |
| [bucket-root-with-slash](bucket-root-with-slash.md) | A bucket with a trailing slash was another location than the bucket |
| [byte-stream-split](byte-stream-split.md) | A fixed-length column in BYTE_STREAM_SPLIT failed a batch |
| [byte-stream-split-refuses-readable-columns](byte-stream-split-refuses-readable-columns.md) | Readable columns were refused for BYTE_STREAM_SPLIT |
| [cancelled-upload-keeps-slot](cancelled-upload-keeps-slot.md) | A cancelled attempt kept its slot while the store did not answer |
| [catalog-commit-audit](catalog-commit-audit.md) | A job reported success for a version that a rival had damaged during the catalog's request |
| [catalog-gateway-404](catalog-gateway-404.md) | A gateway's 404 was taken for a dropped catalog table |
| [catalog-gateway-json-404](catalog-gateway-json-404.md) | A gateway's 404 in Google's JSON format was taken for a dropped catalog table |
| [catalog-job-reported-committed](catalog-job-reported-committed.md) | A job was reported as committed although its catalog table might lack its rows |
| [catalog-partition-names](catalog-partition-names.md) | Two partition fields of a catalog table had one name |
| [catalog-rollback-status](catalog-rollback-status.md) | A job's status ignored an expiry or a cherry-pick after a rollback |
| [catalog-token-not-renewed](catalog-token-not-renewed.md) | A node never replaced an expired catalog token |
| [chained-calls-unguarded](chained-calls-unguarded.md) | Guards missed the first argument of a chained call |
| [check-with-full-directory](check-with-full-directory.md) | A check failed when the coordinator's temporary directory was full |
| [check-without-rows](check-without-rows.md) | A check saw an empty `t` |
| [cleanup-after-drop](cleanup-after-drop.md) | A cleanup that outlasted a drop deleted the files of a new job |
| [cleanup-of-republished-job](cleanup-of-republished-job.md) | A job's cleanup deleted live files if its id had been published twice |
| [client-fixes-caused-regressions](client-fixes-caused-regressions.md) | Fixes of dbt, Airflow and Spark caused regressions |
| [client-repeats-requests-to-busy-store](client-repeats-requests-to-busy-store.md) | The client repeated its requests to a store that was only busy |
| [closed-test-cluster-writes](closed-test-cluster-writes.md) | A closed test cluster wrote while its directory was deleted |
| [cluster-directory-copy](cluster-directory-copy.md) | A copied cluster directory ran on the original's data |
| [cluster-trailing-slash](cluster-trailing-slash.md) | A cluster read the object `events` for the input `events/` |
| [columns-of-several-types](columns-of-several-types.md) | A guard rewrote COLUMNS for one of its types |
| [columns-replacement-lost](columns-replacement-lost.md) | An expanded COLUMNS lost its REPLACE |
| [columns-with-qualified-exclude](columns-with-qualified-exclude.md) | COLUMNS with a qualified EXCLUDE was refused |
| [combined-key-ranges](combined-key-ranges.md) | Combined key ranges lost or doubled rows |
| [commit-over-changed-definition](commit-over-changed-definition.md) | A commit undid a rollback or another engine's ALTER |
| [commit-resent-after-age-limit](commit-resent-after-age-limit.md) | A commit was resent after the age limit |
| [commits-of-one-table-race](commits-of-one-table-race.md) | The commits of one table raced on their coordinator |
| [compact-keeps-nan-overlap](compact-keeps-nan-overlap.md) | `compact` left overlapping files whose sort column had a NaN |
| [compact-rewrites-long-sort-keys](compact-rewrites-long-sort-keys.md) | compact does not converge on sort strings that share 16 characters |
| [compaction-delays-cleanup](compaction-delays-cleanup.md) | A waiting compaction delayed the cleanup of all tables |
| [compaction-estimate](compaction-estimate.md) | Automatic compaction took the whole table for the size of its rewrite |
| [completion-repeated-across-upgrade](completion-repeated-across-upgrade.md) | A multipart completion that was repeated across an upgrade got 404 |
| [computed-json-subscript-rounds-number](computed-json-subscript-rounds-number.md) | A computed subscript on JSON rounded numbers |
| [concurrent-cluster-start](concurrent-cluster-start.md) | Two cluster starts orphaned nodes |
| [concurrent-queries-end-stream](concurrent-queries-end-stream.md) | Concurrent queries ended another client's result |
| [concurrent-runners-of-a-script](concurrent-runners-of-a-script.md) | One of two concurrent runs of a script failed |
| [concurrent-transfers-exhaust-memory](concurrent-transfers-exhaust-memory.md) | Concurrent transfers exhausted a store node's memory |
| [concurrent-transfers-starve-each-other](concurrent-transfers-starve-each-other.md) | Concurrent transfers starved each other |
| [condition-columns](condition-columns.md) | A condition read a column as NULL |
| [condition-guarded-twice](condition-guarded-twice.md) | A condition on a nanosecond instant took minutes to plan |
| [constant-quotient-in-total-rows](constant-quotient-in-total-rows.md) | A constant quotient kept its value in the total rows of `ROLLUP` |
| [converted-timestamps](converted-timestamps.md) | Timestamps without a logical type lost their zone |
| [coordinator-amplifies-load](coordinator-amplifies-load.md) | The coordinator's loops added load when it was highest |
| [copied-check-not-repeated](copied-check-not-repeated.md) | A check of a copied table did not run again after a rival's commit |
| [copied-check-reads-source-table](copied-check-reads-source-table.md) | A copied stored check reads the input that has its source's name |
| [copied-properties-rebind-check](copied-properties-rebind-check.md) | Copied properties made a stored check read its own table |
| [copy-adopts-foreign-manifests](copy-adopts-foreign-manifests.md) | copy kept manifests that named the source's files |
| [copy-after-lost-state](copy-after-lost-state.md) | A repeated copy left a backup that asked for repair |
| [copy-buffer-size](copy-buffer-size.md) | copy ran out of memory in a small heap |
| [copy-cannot-replace-lost-object](copy-cannot-replace-lost-object.md) | `copy` stopped at a backup's object that the store had lost |
| [copy-expired-state-before-pointer](copy-expired-state-before-pointer.md) | A killed copy made its target claim an expired job |
| [copy-follows-recreated-source](copy-follows-recreated-source.md) | copy replaced a backup by an unrelated table |
| [copy-keeps-damaged-file](copy-keeps-damaged-file.md) | A repeated copy kept a damaged file of the backup |
| [copy-omits-expired-plan](copy-omits-expired-plan.md) | `expire` and `gc` during a `copy` left a version of the backup without its plan |
| [copy-outlives-drop](copy-outlives-drop.md) | `copy` continued after a drop of its target |
| [copy-races-cleanup](copy-races-cleanup.md) | gc on the target deleted files that copy had just written |
| [copy-reaches-stray-record](copy-reaches-stray-record.md) | The first `copy` after an upgrade made a backup of 0.4.0 unreadable |
| [copy-renames-live-table](copy-renames-live-table.md) | A copy onto a table with a tombstone renamed its files and misnumbered its records |
| [copy-replaces-own-job-state](copy-replaces-own-job-state.md) | A refused `copy` had replaced the state of its target's own job |
| [copy-skips-missing-files](copy-skips-missing-files.md) | copy reported a backup that lacked files as complete |
| [copy-states-before-pointer](copy-states-before-pointer.md) | A copy that did not finish left committed jobs in its target |
| [copy-with-stale-listing](copy-with-stale-listing.md) | A repeated `copy` left a backup that needed `repair` |
| [correction-skips-file](correction-skips-file.md) | Corrections skipped files |
| [correlated-aggregate-runs-for-each-row](correlated-aggregate-runs-for-each-row.md) | A correlated aggregate of sorted rows runs for each outer row |
| [correlated-aggregates-misaligned](correlated-aggregates-misaligned.md) | The aggregates of one correlated subquery saw different row orders |
| [correlated-inequality](correlated-inequality.md) | A correlated subquery read the inner column for the outer one |
| [correlated-interval-names](correlated-interval-names.md) | The guard of correlated intervals matched references by name |
| [correlated-intervals](correlated-intervals.md) | A correlated subquery saw one month for 30 days |
| [correlated-last-collects-all-rows](correlated-last-collects-all-rows.md) | A correlated last() of a sorted CTE is slow |
| [correlated-limit-takes-any-row](correlated-limit-takes-any-row.md) | A job's correlated LIMIT took any row of its key |
| [correlated-list-exceeds-memory](correlated-list-exceeds-memory.md) | A correlated list() of an unnest ran out of memory, and many subqueries planned slowly |
| [correlated-order-guard-skips](correlated-order-guard-skips.md) | The guard of correlated subqueries skipped some silently |
| [correlated-quantified-comparison](correlated-quantified-comparison.md) | A correlated comparison with ANY or ALL used another order |
| [correlated-unnest-hash-order](correlated-unnest-hash-order.md) | A correlated unnest of several rows followed their hashes |
| [corrupt-lease-stops-cluster](corrupt-lease-stops-cluster.md) | A damaged lease record stopped the cluster |
| [corrupt-view-cannot-be-replaced](corrupt-view-cannot-be-replaced.md) | A corrupt view could be neither replaced nor dropped |
| [corrupt-vote-blocks-single-node](corrupt-vote-blocks-single-node.md) | A corrupt vote file left a single node unready |
| [crash-isolation-blocks-job](crash-isolation-blocks-job.md) | A job waited for ever beside an idle worker that had been restarted |
| [credentials-after-rename](credentials-after-rename.md) | Vended credentials were not renewed after a rename |
| [csv-average-rating](csv-average-rating.md) | The rating `Average` hid a CSV total, and caused refusals |
| [csv-average-ratings-refuse-last-row](csv-average-ratings-refuse-last-row.md) | A last CSV row is refused if it is the sum of the rows that are not rated `Average` |
| [csv-company-named-total](csv-company-named-total.md) | A carrier named `Total Quality Logistics` refuses an ordinary CSV file |
| [csv-declared-types](csv-declared-types.md) | A declared CSV type changed values |
| [csv-empty-column](csv-empty-column.md) | An empty CSV column failed a load without a remedy |
| [csv-first-row-and-small-totals](csv-first-row-and-small-totals.md) | A CSV row of statuses was lost, and small totals were data |
| [csv-header-and-totals](csv-header-and-totals.md) | A CSV row was taken for a header, and a total for data |
| [csv-misreads](csv-misreads.md) | Ordinary CSV files were misread |
| [csv-rows-lost-or-added](csv-rows-lost-or-added.md) | CSV rows were lost or added |
| [csv-spaced-time-range](csv-spaced-time-range.md) | One space turned a CSV column of time ranges into instants |
| [csv-statistic-words](csv-statistic-words.md) | A CSV row was refused as a total because a later cell read `min` |
| [csv-time-range](csv-time-range.md) | A CSV time range was read as a UTC offset |
| [csv-total-after-abbreviated-averages](csv-total-after-abbreviated-averages.md) | Group rows such as `Avg` hide a CSV total |
| [csv-total-after-group-averages](csv-total-after-group-averages.md) | Averages of groups hid a CSV total |
| [csv-total-after-labelled-row](csv-total-after-labelled-row.md) | A first row with a word like "Total" hid the real total |
| [csv-total-after-median](csv-total-after-median.md) | A CSV total was published after an average or a median |
| [csv-total-below-one-row-average](csv-total-below-one-row-average.md) | A labelled CSV total below one row and its average was published |
| [csv-total-numeric-null](csv-total-numeric-null.md) | A numeric NULL marker hid a total |
| [csv-total-of-two-amounts](csv-total-of-two-amounts.md) | An unlabelled total of two long amounts was published |
| [csv-total-with-refund](csv-total-with-refund.md) | A refund hid an unlabelled total |
| [csv-unit-row](csv-unit-row.md) | A CSV row of units was published |
| [csv-unlabelled-totals](csv-unlabelled-totals.md) | Two kinds of unlabelled total were data |
| [csv-values-with-two-readings](csv-values-with-two-readings.md) | CSV values with two readings got one of them |
| [cte-computed-twice](cte-computed-twice.md) | A CTE with several references was computed for each |
| [cte-named-like-column-is-refused](cte-named-like-column-is-refused.md) | A sorted CTE with the name of a column is refused |
| [dbt-append-after-drop](dbt-append-after-drop.md) | A dbt append committed to a table that was dropped and built again |
| [dbt-append-before-build-mark](dbt-append-before-build-mark.md) | A dbt append made a concurrent full refresh fail |
| [dbt-build-races-append](dbt-build-races-append.md) | A dbt append committed on a build that it had not seen |
| [dbt-commit-without-client](dbt-commit-without-client.md) | A write of a killed dbt committed later |
| [dbt-date-macro-offset](dbt-date-macro-offset.md) | dbt's date macros dropped a literal's offset |
| [dbt-early-cancel-leaves-job](dbt-early-cancel-leaves-job.md) | An early Ctrl-C left a dbt append's job open |
| [dbt-empty-run](dbt-empty-run.md) | `dbt run --empty` used up a job id |
| [dbt-failed-model-drops-relation](dbt-failed-model-drops-relation.md) | A failed model deleted its table |
| [dbt-full-refresh-through-ancestor](dbt-full-refresh-through-ancestor.md) | dbt doubled a day after a full refresh through another model |
| [dbt-hook-after-restore](dbt-hook-after-restore.md) | After a restore, a repeated dbt append deleted its day |
| [dbt-ignored-settings](dbt-ignored-settings.md) | The adapter ignored settings of dbt |
| [dbt-ignores-early-abort](dbt-ignores-early-abort.md) | dbt appended although an operator had aborted its job |
| [dbt-job-key-is-not-checked](dbt-job-key-is-not-checked.md) | A dbt model with a `job_key` got a day twice |
| [dbt-macro-hides-full-refresh](dbt-macro-hides-full-refresh.md) | A macro hid a full refresh from a dbt append |
| [dbt-repeated-append](dbt-repeated-append.md) | A dbt append without `job_id` can double its rows (open) |
| [dbt-repeated-append-drops-column](dbt-repeated-append-drops-column.md) | A repeated dbt append dropped a later day's column |
| [dbt-repeated-hook-deletes-rows](dbt-repeated-hook-deletes-rows.md) | A repeated dbt append ran its `DELETE` hook, and appended nothing |
| [dbt-seed-types](dbt-seed-types.md) | A seed lost decimal places and offsets |
| [dbt-snapshot-retry](dbt-snapshot-retry.md) | A repeated snapshot left two current rows |
| [decimal-sum-scale](decimal-sum-scale.md) | A decimal sum lost its scale in a local query |
| [deduplication-null-key](deduplication-null-key.md) | Deduplication kept the row whose sort key is NULL |
| [deep-sql-crashes-caller](deep-sql-crashes-caller.md) | Deep SQL ended the JVM of a Java caller |
| [delayed-anchor-publishes-aborted-job](delayed-anchor-publishes-aborted-job.md) | A delayed anchor let an aborted job be published |
| [delete-bucket-race](delete-bucket-race.md) | A PUT and the deletion of its bucket both succeeded |
| [delete-check-not-repeated](delete-check-not-repeated.md) | A delete's check did not run again after a rival's commit |
| [delete-evaluates-skipped-operand](delete-evaluates-skipped-operand.md) | A delete failed on an operand that its condition skips |
| [delete-ignores-sql](delete-ignores-sql.md) | The API's `DELETE` ignored its `sql` |
| [deleted-small-objects](deleted-small-objects.md) | Deleting small objects freed no space |
| [deletes-refused-in-batch](deletes-refused-in-batch.md) | A full store refused deletes |
| [denied-table-log](denied-table-log.md) | A prefix inside a table was read if the table's log could not be listed |
| [describe-large-table](describe-large-table.md) | DESCRIBE was refused on a large table |
| [direct-reads-exhaust-memory](direct-reads-exhaust-memory.md) | Concurrent reads of new data files exhausted a store node's direct memory |
| [directory-value-loses-leading-zero](directory-value-loses-leading-zero.md) | A directory's value is respelled in a text column |
| [directory-values](directory-values.md) | Directories and empty files changed values and types |
| [disk-copies-exhaust-spill-space](disk-copies-exhaust-spill-space.md) | Disk copies of stored exchange objects took the spill space |
| [distinct-on-blocks-key-filter](distinct-on-blocks-key-filter.md) | A filter on a key of DISTINCT ON ran after the select list |
| [distinct-on-hides-union-sort-key](distinct-on-hides-union-sort-key.md) | DISTINCT ON hid the sort key of a union |
| [drop-leaves-aborted-state](drop-leaves-aborted-state.md) | `drop` could leave the state of a job that it had aborted |
| [drop-of-copy-follows-link](drop-of-copy-follows-link.md) | drop of a copied table deleted the original's data files |
| [drop-of-unfinished-backup-follows-link](drop-of-unfinished-backup-follows-link.md) | `drop` of an unfinished backup deleted the live table's files |
| [drop-removes-parent](drop-removes-parent.md) | drop removed the directory above a local table |
| [dropped-partition-source](dropped-partition-source.md) | A correction restored deleted rows |
| [dry-run-paused-coordinator](dry-run-paused-coordinator.md) | `run --dry-run` waited for a paused coordinator |
| [duplicate-attempt-starves-job](duplicate-attempt-starves-job.md) | Duplicates of one endless batch starved another job |
| [duplicate-waits-behind-hung-attempt](duplicate-waits-behind-hung-attempt.md) | A duplicate that waited behind a hung attempt blocked its batch |
| [duration-unit-case](duration-unit-case.md) | --older-than 1M meant one minute |
| [empty-catalog-table-skips-creation](empty-catalog-table-skips-creation.md) | `CREATE TABLE IF NOT EXISTS ... AS` skipped the table that it had left empty |
| [empty-column-in-statements](empty-column-in-statements.md) | An empty column or field got no type in INSERT and MERGE |
| [empty-plan-json](empty-plan-json.md) | An empty serialized plan counted as success |
| [empty-text-column-loses-type](empty-text-column-loses-type.md) | A column without values changes a table's type |
| [encryption-exit-code](encryption-exit-code.md) | Encryption settings for the bundled store gave exit code 1 |
| [erased-value-in-manifest](erased-value-in-manifest.md) | An erased value stayed in the current manifest |
| [error-names-file-of-number](error-names-file-of-number.md) | A failed conversion of a number did not name its file |
| [error-names-input-file](error-names-input-file.md) | A failed conversion did not name its file |
| [errors-taken-for-absence](errors-taken-for-absence.md) | A temporary error was taken for absence, damage or denied access |
| [excluded-directory-hides-column](excluded-directory-hides-column.md) | `SELECT *` omits a column that only excluded directories have (open) |
| [expire-after-drop](expire-after-drop.md) | An expiry that outlasted a drop marked a new job as committed |
| [expire-refuses-doubled-job](expire-refuses-doubled-job.md) | `expire` refused a table in which one job id was published twice |
| [expired-job-without-user](expired-job-without-user.md) | A second user got success for the id of an expired job of release 0.4.0 |
| [expiry-before-publication](expiry-before-publication.md) | expire counted from before a version was superseded |
| [expiry-deletes-shared-puffin](expiry-deletes-shared-puffin.md) | Iceberg's expiry deleted a Puffin file with a live vector |
| [expiry-uses-outdated-retention](expiry-uses-outdated-retention.md) | Automatic expiry ignored a new retention |
| [explicit-partition-values](explicit-partition-values.md) | `FileMetrics.ofParquet` accepted a partition that the footer disproved |
| [exported-sort-key-is-another-column](exported-sort-key-is-another-column.md) | An exported sort key was another column of the same name |
| [failback-resizes-puffin-file](failback-resizes-puffin-file.md) | A copy onto an intact table changed the size of a live Puffin file |
| [failed-worker-avoided-beside-hanging-worker](failed-worker-avoided-beside-hanging-worker.md) | One failed attempt kept a hung batch from the only healthy worker |
| [failing-batch-beside-hung-fetch](failing-batch-beside-hung-fetch.md) | A batch that failed on every working worker never stopped its job |
| [failing-engine-looks-healthy](failing-engine-looks-healthy.md) | A worker whose engine process could not start looked healthy |
| [failure-without-message](failure-without-message.md) | A failure without a message could not be decoded |
| [file-restored-from-copy](file-restored-from-copy.md) | verify accepted a manifest list that was taken from a copy |
| [files-after-widened-partition](files-after-widened-partition.md) | files failed for a version from before a partition column was widened |
| [filter-below-distinct-on](filter-below-distinct-on.md) | A filter ran before DISTINCT ON |
| [first-batch-hangs-in-upload](first-batch-hangs-in-upload.md) | A stage's only batch hung in one worker's upload for 90 s |
| [first-loads-conflict](first-loads-conflict.md) | Loads of different days conflicted on a new table |
| [first-row-after-spill](first-row-after-spill.md) | any_value and DISTINCT ON chose a later row after a spill |
| [flight-client-details](flight-client-details.md) | Flight SQL clients: a wrong time, an endless query and missing metadata |
| [flight-nested-values](flight-nested-values.md) | Two faults of nested values in Flight results |
| [followers-fill-reserve](followers-fill-reserve.md) | A leader filled the disks of both followers |
| [foreign-table-behind-listing](foreign-table-behind-listing.md) | `drop` and `gc` deleted another engine's metadata after an incomplete listing |
| [former-coordinator-changes-job](former-coordinator-changes-job.md) | A former coordinator aborted a staged job, and replaced a profile |
| [former-name-hides-input](former-name-hides-input.md) | A copied table's former name hid an input from a job's check |
| [fractional-limit](fractional-limit.md) | A local query truncated LIMIT 10.6 |
| [full-node-loses-short-log](full-node-loses-short-log.md) | A full node that missed 10 MB of log was sent a snapshot of 57 MB |
| [full-node-needs-snapshot](full-node-needs-snapshot.md) | A full node that missed tens of thousands of deletes needed a snapshot |
| [full-node-returns-group-to-slow-leader](full-node-returns-group-to-slow-leader.md) | A nearly full node returned its group to the slow leader |
| [full-node-stops-merged-job](full-node-stops-merged-job.md) | One nearly full store node stopped a merged job |
| [full-replica-cannot-catch-up](full-replica-cannot-catch-up.md) | A full replica could not reach the deletes that would free it |
| [full-store-purges-needed-log](full-store-purges-needed-log.md) | A full store purged log entries that a stopped node needed |
| [functions-listed-as-total-can-fail](functions-listed-as-total-can-fail.md) | Functions that were listed as total could fail |
| [gc-leaves-temporary-files](gc-leaves-temporary-files.md) | gc left the temporary file of a killed local pointer update |
| [glob-and-copy-rules](glob-and-copy-rules.md) | Four rules of prefixes did not hold for globs or uppercase names |
| [guard-in-lists-quadratic](guard-in-lists-quadratic.md) | Planning took quadratic time in the number of IN lists |
| [guard-json-as-text](guard-json-as-text.md) | A guard took JSON for text |
| [guard-other-forms](guard-other-forms.md) | Four guards missed other forms of their defects |
| [guard-refusals-too-broad](guard-refusals-too-broad.md) | Guards refused correct queries |
| [guard-repeated-key](guard-repeated-key.md) | A guard rewrote a grouping key, but not its repetition |
| [guard-repeats-random](guard-repeats-random.md) | A guard evaluated random() several times for one row |
| [guarded-in-list-is-slow](guarded-in-list-is-slow.md) | A long IN list under an unknown guard was compared value by value |
| [guards-refuse-valid-sql](guards-refuse-valid-sql.md) | Guards refused SQL that 0.2.0 ran |
| [head-404](head-404.md) | A gateway's 404 made repair drop an intact version |
| [headerless-csv-loses-first-row](headerless-csv-loses-first-row.md) | A first row of words above numbers is taken for a header (open) |
| [helm-upgrade-restarts-second-store-node](helm-upgrade-restarts-second-store-node.md) | A Helm upgrade restarted a store node while another was down |
| [hidden-snapshots](hidden-snapshots.md) | `gc` deleted the files of a snapshot that its catalog hides |
| [hidden-undecodable-name](hidden-undecodable-name.md) | A hidden file with a Latin-1 name refused its directory |
| [hot-frame-exhausts-memory](hot-frame-exhausts-memory.md) | A ROWS frame with a hot key ran out of memory |
| [hot-semi-join-lists-pairs](hot-semi-join-lists-pairs.md) | Semi joins and EXISTS listed all pairs of a hot key |
| [huge-string-in-page](huge-string-in-page.md) | The scan could exhaust the heap on one huge string |
| [hung-attempt-excuses-failures](hung-attempt-excuses-failures.md) | A batch that hung on one worker and failed on all others never ended its job |
| [hung-catalog-blocks-other-jobs](hung-catalog-blocks-other-jobs.md) | A hung catalog blocked the planning of other jobs |
| [hung-catalog-blocks-status-page](hung-catalog-blocks-status-page.md) | A hung catalog blocked the status page and the metrics |
| [ignored-options-in-upgrade](ignored-options-in-upgrade.md) | An older coordinator ignored a new client's options |
| [ignored-request-headers](ignored-request-headers.md) | The store ignored conditions and options |
| [implicit-namespace-in-column](implicit-namespace-in-column.md) | `main.orders.id` was refused |
| [implicit-nanosecond-casts](implicit-nanosecond-casts.md) | An implicit cast rounded nanoseconds |
| [import-after-retyped-column](import-after-retyped-column.md) | Files that were imported after a column was retyped read NULL in it |
| [inferred-type-changes-text](inferred-type-changes-text.md) | An inferred type changed the text of a feed |
| [input-assumptions](input-assumptions.md) | Input faults that leave no evidence |
| [int96-decoding-cost](int96-decoding-cost.md) | `INT96` of other writers than Spark was slow |
| [int96-nanoseconds](int96-nanoseconds.md) | INT96 without an Arrow schema lost its nanoseconds |
| [intact-object-lost](intact-object-lost.md) | An intact object was reported as lost |
| [interrupted-copy-not-droppable](interrupted-copy-not-droppable.md) | drop refused an interrupted first copy |
| [invalid-json-names-no-column](invalid-json-names-no-column.md) | The error for invalid JSON named no column |
| [jdbc-abort-finds-no-job](jdbc-abort-finds-no-job.md) | `job abort` found no job after SQL state 08007 |
| [jdbc-decimal-loses-zero](jdbc-decimal-loses-zero.md) | A decimal parameter below 1 lost its zero as text |
| [jdbc-driver-changes-values](jdbc-driver-changes-values.md) | Arrow's JDBC driver changed values and repeated writes |
| [jdbc-failed-write-commits](jdbc-failed-write-commits.md) | A JDBC write committed after its client had got an error, or had gone |
| [jdbc-write-fails-for-replaced-view](jdbc-write-fails-for-replaced-view.md) | A JDBC write failed if its view was replaced during its staging |
| [job-commit-of-published-job-is-invalid](job-commit-of-published-job-is-invalid.md) | `job commit` exits 2 for a published job while its catalog answers 401 |
| [job-id-of-another-user](job-id-of-another-user.md) | A second user's write with the same job id published nothing, or stopped the first user's job |
| [job-ids-after-rename](job-ids-after-rename.md) | A renamed catalog table forgot its job ids |
| [job-ids-of-other-table](job-ids-of-other-table.md) | A job was reported as committed in a table that lacks its rows |
| [job-kills-coordinators](job-kills-coordinators.md) | A job that stopped coordinators after loading was never suspended |
| [job-list-after-rename](job-list-after-rename.md) | A renamed catalog table listed no jobs, and Airflow appended twice |
| [job-list-omits-rewritten-state](job-list-omits-rewritten-state.md) | `jobs` omitted a job whose state was being rewritten |
| [job-token-reads-node-files](job-token-reads-node-files.md) | The job token read every local file of the nodes |
| [join-filter-blocks-reads](join-filter-blocks-reads.md) | A slow join filter blocked the reads of other jobs |
| [join-filter-ignores-abort](join-filter-ignores-abort.md) | An aborted job's join filter blocked later jobs |
| [json-column-gets-other-text](json-column-gets-other-text.md) | A column that was declared JSON got other text |
| [json-functions-round-numbers](json-functions-round-numbers.md) | JSON functions other than lookups rounded numbers |
| [json-lookup-rounds-number](json-lookup-rounds-number.md) | JSON lookups rounded numbers |
| [json-strings-and-error-rows](json-strings-and-error-rows.md) | JSON strings became other numbers, and malformed rows escaped the error column |
| [killed-commit-time](killed-commit-time.md) | The retry of a killed commit published the old time |
| [killed-verify-blocks-copy](killed-verify-blocks-copy.md) | A killed verify stopped later backups |
| [lag-default-column-is-rounded](lag-default-column-is-rounded.md) | A column as the default of `lag` was rounded |
| [lambda-guard-hides-keys-and-aliases](lambda-guard-hides-keys-and-aliases.md) | The JSON guard refused aliases and group keys in a lambda |
| [large-list-ends-engine](large-list-ends-engine.md) | A large list in an exchange ended the engine process |
| [large-plan-exceeds-batch-indexes](large-plan-exceeds-batch-indexes.md) | A large plan reserved more batch indexes than a job has |
| [large-report](large-report.md) | A report above 256 MiB was redelivered without limit |
| [large-stored-objects-flood-store](large-stored-objects-flood-store.md) | Short ranges of stored exchange objects above 1 MiB flooded the store |
| [large-strings-exhaust-heap](large-strings-exhaust-heap.md) | A few strings of several megabytes exhausted the heap |
| [last-loses-sign-of-zero](last-loses-sign-of-zero.md) | A grouped first() or last() returned 0.0 for -0.0 |
| [last-returns-first-tie](last-returns-first-tie.md) | last() returned the first of the rows that tie |
| [late-drop-hits-next-table](late-drop-hits-next-table.md) | A delayed request of a dropped table hit the next one |
| [late-renewal-ends-statement](late-renewal-ends-statement.md) | A late renewal of the lease ended running statements, and made tests fail |
| [lateral-values-alter-stored-value](lateral-values-alter-stored-value.md) | `LATERAL (VALUES ...)` rounded a stored value, and respelled a code |
| [launcher-misses-edit-during-build](launcher-misses-edit-during-build.md) | The launcher did not rebuild a source that changed during a build |
| [launcher-uses-partial-library](launcher-uses-partial-library.md) | A command started with a library that another was deleting |
| [leader-search-overloads-group](leader-search-overloads-group.md) | The search for a leader kept its group down |
| [least-of-intervals](least-of-intervals.md) | least() billed 30 hours as 48 |
| [linkage-error-poisons-engine](linkage-error-poisons-engine.md) | A disk that was full at a worker's first batch failed later jobs as invalid input |
| [list-function-alters-stored-value](list-function-alters-stored-value.md) | A list or struct function let a stored value be rounded |
| [local-correlated-limit-takes-any-row](local-correlated-limit-takes-any-row.md) | A local correlated LIMIT took any row of an input |
| [local-order-under-in-subquery](local-order-under-in-subquery.md) | A local query lost a sort below IN (subquery) |
| [local-query-ignores-union-order](local-query-ignores-union-order.md) | A local query read the branches of UNION ALL in another order |
| [long-error-message-kills-engine](long-error-message-kills-engine.md) | A long error message ended the engine process |
| [long-in-list-ignores-case](long-in-list-ignores-case.md) | A long `IN` list was evaluated for rows that `CASE` excluded |
| [long-sort-prefix-one-batch](long-sort-prefix-one-batch.md) | Keys with a long common prefix were sorted by one batch |
| [lost-lease-repeats-epoch](lost-lease-repeats-epoch.md) | Workers ignored the coordinator that replaced a lost lease |
| [lost-node-holds-permits](lost-node-holds-permits.md) | A lost store node held its peers' upload permits for 2 minutes |
| [lost-state-doubles-append](lost-state-doubles-append.md) | A lost state let an expired append commit again |
| [lost-state-in-catalog](lost-state-in-catalog.md) | A lost state let an append commit again after a catalog had expired it |
| [lost-state-in-metadata-log](lost-state-in-metadata-log.md) | An append that release 0.1.0 had expired committed again after the loss of its state |
| [macro-repeats-volatile-argument](macro-repeats-volatile-argument.md) | Built-in macros evaluated `random()` twice |
| [macro-text-changes-query](macro-text-changes-query.md) | The expansion of a macro changed more than its call |
| [maintenance-compacts-backup](maintenance-compacts-backup.md) | Automatic maintenance compacted a backup |
| [manifest-failure-hangs-job](manifest-failure-hangs-job.md) | A manifest that could not be encoded left its job running for ever |
| [matched-insert-overwrites-row](matched-insert-overwrites-row.md) | `WHEN MATCHED THEN INSERT` overwrote the matched row |
| [md5-setting-ignored-by-delete](md5-setting-ignored-by-delete.md) | Bulk deletes ignored the MD5 setting |
| [medians-multiply-exchange](medians-multiply-exchange.md) | Each median exchanged all columns again |
| [merge-star-swaps-columns](merge-star-swaps-columns.md) | MERGE with a star swapped columns |
| [missing-locale](missing-locale.md) | A missing locale changed non-ASCII arguments |
| [mixed-workers-reorder-exchange](mixed-workers-reorder-exchange.md) | Workers of 0.1.0 beside newer ones change the row order |
| [multipart-checksums](multipart-checksums.md) | A multipart completion ignored checksums |
| [multipart-retries-nest](multipart-retries-nest.md) | The retries of a multipart upload were nested |
| [name-guards-refuse-valid-queries](name-guards-refuse-valid-queries.md) | The guards for names refused valid queries |
| [name-mapping](name-mapping.md) | A new column was missing from a table's name mapping |
| [nan-partition](nan-partition.md) | A partition overwrite kept the rows of a NaN with the other sign |
| [nanosecond-cast-not-recognized](nanosecond-cast-not-recognized.md) | A job failed although it only cast its nanoseconds |
| [nanosecond-cast-of-alias](nanosecond-cast-of-alias.md) | A cast of an aliased cast converted an instant twice |
| [nanosecond-casts-round](nanosecond-casts-round.md) | Casts of nanosecond times and nested values rounded up |
| [nanosecond-instant-cast](nanosecond-instant-cast.md) | A cast of a nanosecond instant ignored the time zone |
| [nanosecond-instant-local-date](nanosecond-instant-local-date.md) | A nanosecond instant was compared with a date in UTC |
| [nanosecond-overloads](nanosecond-overloads.md) | Valid SQL over nanoseconds and collated text was refused |
| [nanosecond-type-by-text](nanosecond-type-by-text.md) | The SQL's text chose a column's time unit |
| [nested-json-field-accepts-text](nested-json-field-accepts-text.md) | `run` stored invalid text in a nested JSON field |
| [nfs-mount-options](nfs-mount-options.md) | A table on NFS with default options was not refused |
| [null-below-none-directory](null-below-none-directory.md) | NULLs below `k=None` were refused |
| [numeric-tag](numeric-tag.md) | A tag of digits selected the version with that number |
| [old-node-discards-replica](old-node-discards-replica.md) | A node of 0.4.0 discards its replica during an upgrade |
| [old-plan-keeps-wrong-names](old-plan-keeps-wrong-names.md) | A plan of 0.4.0 keeps that release's wrong names |
| [old-script-without-evidence](old-script-without-evidence.md) | A repeated script of release 0.4.0 reported success without evidence |
| [open-partitions-multiply-files](open-partitions-multiply-files.md) | Many open partitions multiplied the files |
| [order-after-other-window](order-after-other-window.md) | `row_number() OVER ()` saw the rows after another window of its SELECT |
| [order-after-unnest](order-after-unnest.md) | The elements of `unnest` above a sorted subquery were shuffled |
| [order-guard-misses-spelling](order-guard-misses-spelling.md) | A local query ran `last()` on several threads |
| [order-in-correlated-subquery](order-in-correlated-subquery.md) | A correlated subquery lost the order of its rows |
| [order-of-sorted-union-branch](order-of-sorted-union-branch.md) | A sorted branch of UNION ALL was sorted in each batch alone |
| [order-of-union-branches](order-of-union-branches.md) | An aggregate saw the branches of UNION ALL in another order |
| [order-under-long-in-list](order-under-long-in-list.md) | A long IN list lost the input order |
| [ordered-union-blocks-filters](ordered-union-blocks-filters.md) | A local UNION ALL cast rows that its WHERE excluded |
| [orderly-failovers-suspend-job](orderly-failovers-suspend-job.md) | Orderly failovers suspended a job and delayed its timeout |
| [orphan-cleaner-during-job](orphan-cleaner-during-job.md) | A version was published after an orphan cleaner had deleted its file |
| [overwrite-keeps-json-declaration](overwrite-keeps-json-declaration.md) | An overwrite kept the JSON declaration of a removed column |
| [pages-show-wrong-details](pages-show-wrong-details.md) | The status page and the job page showed wrong details |
| [parameter-unicode-space](parameter-unicode-space.md) | A parameter lost its Unicode spaces |
| [parquet-group-ids](parquet-group-ids.md) | `FileMetrics.ofParquet` accepted a wrong struct id |
| [partial-date-guards](partial-date-guards.md) | Three guards of date arithmetic were partial |
| [partition-keys](partition-keys.md) | Partition keys failed for ENUM and nanosecond values |
| [pass-range-overflow](pass-range-overflow.md) | The passes of a batch that ran out of memory overflowed an `int` |
| [paused-restart-discards-staged-job](paused-restart-discards-staged-job.md) | A paused coordinator's restart discarded its successor's staged job |
| [pivot-order-after-spill](pivot-order-after-spill.md) | A local PIVOT with last() returned an earlier row after a spill |
| [planner-threads-deadlock](planner-threads-deadlock.md) | Resumed jobs with large checks deadlocked planning |
| [pointer-record-gap-after-upgrade](pointer-record-gap-after-upgrade.md) | Commits of 0.1.0 left a gap that hid a restored pointer |
| [prefix-evidence](prefix-evidence.md) | A prefix gave superseded or missing rows despite evidence |
| [preserved-side-condition-is-quadratic](preserved-side-condition-is-quadratic.md) | A condition on the source of a MERGE was tested for each pair |
| [preserved-side-key-throws-for-each-row](preserved-side-key-throws-for-each-row.md) | A join's key threw an exception for each row |
| [profile-false-counts](profile-false-counts.md) | A profile stated too few rows after a failover or a resumption |
| [progress-recreates-dropped-table](progress-recreates-dropped-table.md) | Python's `get_progress` published a dropped table again |
| [pruning-converted-values](pruning-converted-values.md) | Pruning dropped matching rows |
| [published-job-exits-as-invalid](published-job-exits-as-invalid.md) | A published job exited as invalid input |
| [puffin-footer-unverified](puffin-footer-unverified.md) | A damaged Puffin footer passed verify and copy |
| [pyiceberg-cannot-change-table](pyiceberg-cannot-change-table.md) | pyiceberg could not delete from a catalog table after a job had written it |
| [python-ignores-defect](python-ignores-defect.md) | Python reported success for a version with a defect |
| [python-paused-coordinator](python-paused-coordinator.md) | An Airflow task waited for a paused coordinator |
| [python-refusal-forgets-submission](python-refusal-forgets-submission.md) | A refused `run_job` hid the outcome of `submit_job` |
| [python-resend-after-drop](python-resend-after-drop.md) | Python sent the job of a dropped table again |
| [python-superseded-submission](python-superseded-submission.md) | `get_progress` published a job that was only to be staged |
| [quantile-list-is-slow](quantile-list-is-slow.md) | Each fraction of a quantile tested every row |
| [quoted-blank-fails-number](quoted-blank-fails-number.md) | A quoted blank failed its assignment to a number |
| [range-join-spellings](range-join-spellings.md) | Other spellings of a range semi-join lost rows and NULLs |
| [range-read-hashes-body](range-read-hashes-body.md) | A range read of a 0.1.0 body hashed the whole body |
| [range-semi-join-quadratic](range-semi-join-quadratic.md) | A guarded range semi-join took quadratic time |
| [rare-engine-defects](rare-engine-defects.md) | The unnamed rare defects of DuckDB |
| [rare-partitions-multiply-files](rare-partitions-multiply-files.md) | Rare values of a computed partition column multiplied files |
| [ratis-close-deadlock](ratis-close-deadlock.md) | A replica that closed after a log roll could hang for ever |
| [read-token-shows-sql](read-token-shows-sql.md) | The read token shows each job's SQL |
| [records-of-release-040](records-of-release-040.md) | Plans, states and scripts of 0.4.0 skipped the new comparisons |
| [recreated-input-without-credentials](recreated-input-without-credentials.md) | A worker got no credentials for an input table that was created again |
| [redundant-cast-hides-rules](redundant-cast-hides-rules.md) | A redundant cast hid an expression from the rewrite rules |
| [refresh-counts-unpinned-rows](refresh-counts-unpinned-rows.md) | A refresh counted rows that neither run had pinned |
| [refresh-misses-reimported-file](refresh-misses-reimported-file.md) | A refresh missed a file that was imported again |
| [refresh-worse-than-full-run](refresh-worse-than-full-run.md) | A refresh could be far slower than a full run, or fail |
| [refused-requests-lose-their-turn](refused-requests-lose-their-turn.md) | A refused request queued again behind all later ones |
| [refused-write-applied](refused-write-applied.md) | A write that answered 507 was applied |
| [registry-commits-other-job](registry-commits-other-job.md) | A successor committed another job with a registered id |
| [remaining-engine-defects](remaining-engine-defects.md) | The last listed defects of DuckDB published wrong rows |
| [remembered-outcome](remembered-outcome.md) | A coordinator's memory answered for the store |
| [removed-user-keeps-jobs](removed-user-keeps-jobs.md) | The jobs of a removed user kept their rights |
| [renamed-input-keeps-expired-credentials](renamed-input-keeps-expired-credentials.md) | A worker kept the expired credentials of an input that was swapped by renames |
| [renamed-partition-field](renamed-partition-field.md) | Every job conflicted after a partition field was renamed |
| [repair-publishes-failed-copy](repair-publishes-failed-copy.md) | `repair` published the metadata of a failed `copy` |
| [repair-publishes-missing-files](repair-publishes-missing-files.md) | repair made a version current whose files were missing |
| [repair-races-upload](repair-races-upload.md) | A repair failed with "is already stored" |
| [repair-refuses-edited-pointer](repair-refuses-edited-pointer.md) | repair refused a pointer that echo had written, and misreported discarded jobs |
| [repair-undoes-repeated-rollback](repair-undoes-repeated-rollback.md) | repair undid a rollback that had been repeated after a kill |
| [repeated-name-takes-other-label](repeated-name-takes-other-label.md) | A repeated result column takes a later column's name |
| [repeated-statement-taken-for-poll](repeated-statement-taken-for-poll.md) | A repeated statement was taken for a poll |
| [replace-drops-not-null](replace-drops-not-null.md) | `CREATE OR REPLACE TABLE AS` removed `NOT NULL` |
| [replaced-column-named-by-guard](replaced-column-named-by-guard.md) | A replaced column was named by the text of a guard |
| [replaced-table-keeps-outcome-unknown](replaced-table-keeps-outcome-unknown.md) | `run` always exits 5 for a COMMITTING job whose catalog table was replaced |
| [replacement-join](replacement-join.md) | A replacement asked only one member to admit it |
| [request-delayed-across-drop](request-delayed-across-drop.md) | A request that is delayed across `drop` reaches the next table |
| [required-column-metrics](required-column-metrics.md) | `FileMetrics.ofParquet` accepted a NULL in a required column |
| [required-nested-null](required-nested-null.md) | `FileMetrics.ofParquet` accepted a NULL in a required nested field |
| [rerun-after-renamed-column](rerun-after-renamed-column.md) | A rerun reported a mismatch after another engine renamed a column |
| [resent-restart-undoes-abort](resent-restart-undoes-abort.md) | A failover undid the abort of a restarted script |
| [resent-rollback-undoes-next-table](resent-rollback-undoes-next-table.md) | A resent `rollback` undid an insert of the next table |
| [respelled-manifest-paths](respelled-manifest-paths.md) | A commit respelled another engine's manifest paths |
| [rest-requirements](rest-requirements.md) | Two races that no REST requirement covers (open) |
| [restaging-matches-message](restaging-matches-message.md) | Clients staged a write again if its error contained `--restart` |
| [restart-ignored](restart-ignored.md) | `--restart` was ignored during planning or a check |
| [restart-removes-catalog-partitioning](restart-removes-catalog-partitioning.md) | A restart removed the partitioning of another engine's empty table |
| [restarts-with-progress](restarts-with-progress.md) | Ten restarts of stages stopped a job that made progress |
| [restore-reads-origin](restore-reads-origin.md) | The repair of a moved backup of 0.1.0 needed the original store |
| [restored-intent](restored-intent.md) | A restored intent published a version without its files |
| [restored-job-meets-reused-version](restored-job-meets-reused-version.md) | A restored job replaced a commit that had reused the number of its base |
| [restored-open-job](restored-open-job.md) | A restored open job mixed two computations of a stage |
| [restored-pointer-before-rollback](restored-pointer-before-rollback.md) | A restored pointer of release 0.1.0 hid its last rollback or tag |
| [restored-pointer-during-listing-outage](restored-pointer-during-listing-outage.md) | A failed listing let a restored pointer of 0.1.0 be updated |
| [resumed-job-with-old-view](resumed-job-with-old-view.md) | A resumed job published the rows of a replaced view |
| [retained-log-fills-returning-node](retained-log-fills-returning-node.md) | The log that was kept for a full node filled its disk |
| [retyped-column-changes-other-uses](retyped-column-changes-other-uses.md) | A column that was read as text changed its other uses |
| [retyped-column-name-mapping](retyped-column-name-mapping.md) | A retyped column read NULL in the imported files of earlier versions |
| [retyped-list-does-not-bind](retyped-list-does-not-bind.md) | A list that was read as text did not bind beside constant numbers |
| [reused-catalog-ids](reused-catalog-ids.md) | A commit selected a schema or spec id that a rival had reassigned |
| [reverted-schema-change](reverted-schema-change.md) | A commit reverted another engine's schema change |
| [rewrite-accepts-extreme-value](rewrite-accepts-extreme-value.md) | A rewrite accepted a damaged value far outside its bounds |
| [rewrite-copies-damage](rewrite-copies-damage.md) | A rewrite gave damaged data a valid checksum |
| [rewrite-erases-restored-column](rewrite-erases-restored-column.md) | A rewrite erased a column that a rollback had restored |
| [rewrite-foreign-damage](rewrite-foreign-damage.md) | A rewrite copied the damage of another engine's file |
| [rewrite-nested-damage](rewrite-nested-damage.md) | A rewrite checked few columns of another engine's file, and slowly |
| [rewrite-sort-order](rewrite-sort-order.md) | Rewritten files ignored a nested or new sort order |
| [rollback-admits-invalid-json](rollback-admits-invalid-json.md) | A staged job committed text into a column that had become JSON |
| [rollback-keeps-properties](rollback-keeps-properties.md) | Rollback did not undo ALTER TABLE SET |
| [rollback-keeps-wrong-layout](rollback-keeps-wrong-layout.md) | rollback restored neither the sort order nor the names of partition fields |
| [rollback-target-expired](rollback-target-expired.md) | A rolled-back job read as committed once the rollback's target had expired |
| [rollback-undoes-next-table](rollback-undoes-next-table.md) | A delayed `rollback` undid an insert of the next table |
| [rollup-any-value-order](rollup-any-value-order.md) | any_value ignored the row order in total rows |
| [row-ids-and-sort-order-id](row-ids-and-sort-order-id.md) | Rewritten rows get new row ids, and sorted files state no sort order |
| [rules-change-meaning-of-names](rules-change-meaning-of-names.md) | Rewrite rules changed the meaning of names and stars |
| [running-filtered-count](running-filtered-count.md) | A running count(*) FILTER took quadratic time |
| [running-interval-extreme](running-interval-extreme.md) | A running min or max of intervals was wrong in a divided window |
| [running-sum-of-quotients-is-slow](running-sum-of-quotients-is-slow.md) | A running sum of quotients took 13 microseconds a row |
| [schema-id-taken-by-rival](schema-id-taken-by-rival.md) | A snapshot named a rival's schema |
| [scratch-lock-race](scratch-lock-race.md) | A process deleted the scratch directory of another that was alive |
| [script-record-disagrees-with-table](script-record-disagrees-with-table.md) | A repeated script trusted its record, or could never finish |
| [script-record-names-locations](script-record-names-locations.md) | A script's record named locations, and forgot dropped tables |
| [second-accept-leaves-job-aborted](second-accept-leaves-job-aborted.md) | Accepting a later pointer again left an expired, published job aborted |
| [selected-cast-respells-code](selected-cast-respells-code.md) | A cast to text prints the inferred number (open) |
| [selective-filter-reorders-rows](selective-filter-reorders-rows.md) | A selective filter changed the order that an aggregate saw |
| [self-read-after-base](self-read-after-base.md) | A job read a later version than its base |
| [self-read-under-other-name](self-read-under-other-name.md) | A job did not recognize its own table |
| [short-jobs-starve-long-batch](short-jobs-starve-long-batch.md) | Short jobs preempted a long batch without limit |
| [signal-breaks-child-process](signal-breaks-child-process.md) | After SIGTERM, the planning process failed every UPDATE |
| [silent-worker-holds-share](silent-worker-holds-share.md) | A job waited for a silent worker while other jobs ran |
| [single-column-row-is-stored-as-text](single-column-row-is-stored-as-text.md) | `SET (status) = ROW('paid')` stored `(paid,)` |
| [single-node-log-damage](single-node-log-damage.md) | A single node took log damage for a torn append |
| [single-node-log-end](single-node-log-end.md) | A single node started on a log that had lost its end |
| [single-node-loses-last-entry](single-node-loses-last-entry.md) | A single node lost its last acknowledged entry |
| [slow-adopter-stalls-consumers](slow-adopter-stalls-consumers.md) | One slow or half-broken adopter stalled every consumer |
| [slow-catalog-takeovers](slow-catalog-takeovers.md) | A slow catalog made healthy coordinators replace each other |
| [slow-copy-hides-spare](slow-copy-hides-spare.md) | A merged job never left a slow store node for the second copy |
| [slow-disks-never-elect](slow-disks-never-elect.md) | A group on slow disks gave up its leader, and elected no other |
| [slow-fetch-beside-failing-worker](slow-fetch-beside-failing-worker.md) | One failing worker stopped a job during a slow fetch |
| [slow-fetch-beside-two-failing-workers](slow-fetch-beside-two-failing-workers.md) | Two failing workers stopped a job during a slow fetch |
| [slow-leader-keeps-group](slow-leader-keeps-group.md) | A leader without CPU time kept its group |
| [slow-peer-reads-time-out](slow-peer-reads-time-out.md) | Slow reads between nodes never ended, or were reported as lost |
| [slow-writes-multiply-traffic](slow-writes-multiply-traffic.md) | Slow writes multiplied their own traffic, and caused elections |
| [small-probe-readmits-broken-worker](small-probe-readmits-broken-worker.md) | One worker that dropped its large packets stalled a job |
| [small-window-objects-flood-store](small-window-objects-flood-store.md) | Small exchange objects flooded the store |
| [snapshot-keeps-conflicting-tail](snapshot-keeps-conflicting-tail.md) | A received snapshot kept a conflicting log |
| [snapshot-transfer-repeats](snapshot-transfer-repeats.md) | A snapshot transfer repeated under steady writes |
| [sorted-cte-breaks-ties-twice](sorted-cte-breaks-ties-twice.md) | Each reference to a sorted CTE broke its ties anew |
| [sorted-cte-makes-recursion-endless](sorted-cte-makes-recursion-endless.md) | A sorted CTE kept LIMIT from ending a recursive CTE |
| [spark-accepts-invalid-json](spark-accepts-invalid-json.md) | Spark stored other text in a JSON column |
| [spark-base-version-renews-read](spark-base-version-renews-read.md) | A dynamic overwrite with `base-version` made an outdated read current |
| [spark-broadcast-cache](spark-broadcast-cache.md) | Spark mixed a cache with an RDD's broadcast of its earlier computation |
| [spark-cache-and-its-rdd](spark-cache-and-its-rdd.md) | Spark mixed a cache with an RDD of its earlier computation |
| [spark-cache-behind-two-rdds](spark-cache-behind-two-rdds.md) | Spark mixed a cache with its broadcast if both were behind RDDs |
| [spark-cache-broadcast-by-earlier-query](spark-cache-broadcast-by-earlier-query.md) | Spark refused a cache's RDD because an earlier query had broadcast the cache |
| [spark-checkpoint-and-its-source](spark-checkpoint-and-its-source.md) | A Spark write can mix a checkpoint with a new computation of its source (open) |
| [spark-concurrent-cache-fill](spark-concurrent-cache-fill.md) | Spark refused a constant cache that two broadcasts had filled |
| [spark-dataframe-partition-count](spark-dataframe-partition-count.md) | Spark skips a write that differs only in the partition count before `mapInArrow` |
| [spark-digest-omissions](spark-digest-omissions.md) | Spark skipped two kinds of other query, and refused a retry of local rows |
| [spark-dynamic-retry](spark-dynamic-retry.md) | The retry of a committed dynamic overwrite failed in Spark |
| [spark-earlier-driver-takes-job](spark-earlier-driver-takes-job.md) | An earlier Spark driver fenced its retry |
| [spark-evicted-stages](spark-evicted-stages.md) | A Spark write cleared an intact cache after many stages |
| [spark-foreach-accumulator](spark-foreach-accumulator.md) | A Spark overwrite erased an append after a read into an accumulator |
| [spark-hidden-self-read](spark-hidden-self-read.md) | A Spark overwrite replaced a commit after an indirect read of its table |
| [spark-iceberg-split-count](spark-iceberg-split-count.md) | Spark skipped a write with another Iceberg split size |
| [spark-iceberg-split-order](spark-iceberg-split-order.md) | Spark refused the retry of the RDD of an Iceberg table with several manifests |
| [spark-intact-cache](spark-intact-cache.md) | A Spark write discarded an intact cache |
| [spark-kryo-cache-copies](spark-kryo-cache-copies.md) | With Kryo, Spark could not write a cache that two executors had filled |
| [spark-large-cached-rdds](spark-large-cached-rdds.md) | Spark refused a join of cached RDDs that did not fit in memory |
| [spark-list-slices](spark-list-slices.md) | Spark skipped a write that differed only in the slices of a list |
| [spark-micro-batch-broadcast](spark-micro-batch-broadcast.md) | A Spark overwrite erased an append after a stream had broadcast the table |
| [spark-micro-batch-checkpoint](spark-micro-batch-checkpoint.md) | A Spark overwrite with another thread's checkpoint of a micro-batch erased an append |
| [spark-micro-batch-rdd](spark-micro-batch-rdd.md) | Spark skipped a second write of one micro-batch |
| [spark-mixed-read-renews-checkpoint](spark-mixed-read-renews-checkpoint.md) | A dynamic overwrite that reads two versions makes the older read current |
| [spark-nanosecond-column](spark-nanosecond-column.md) | A Spark append stored microseconds in a nanosecond column |
| [spark-nested-cache](spark-nested-cache.md) | Spark mixed two computations of a nested cached DataFrame |
| [spark-nested-rdd](spark-nested-rdd.md) | Spark mixed two computations of a persisted RDD |
| [spark-partly-computed-rdd](spark-partly-computed-rdd.md) | A Spark write cleared the cache of a partly computed RDD |
| [spark-plan-text-settings](spark-plan-text-settings.md) | Two Spark settings hid a `collect()` of the written table |
| [spark-python-digest](spark-python-digest.md) | PySpark retries were refused, and Python broadcasts were not compared |
| [spark-rdd-after-rollback](spark-rdd-after-rollback.md) | Spark refused each overwrite after an RDD action on a restored version |
| [spark-rdd-before-rollback](spark-rdd-before-rollback.md) | A Spark overwrite published rolled-back rows again |
| [spark-rdd-retry-state](spark-rdd-retry-state.md) | Spark refused the retry of the RDD of an Iceberg table or a Parquet file |
| [spark-refused-retries](spark-refused-retries.md) | True retries of a committed Spark job were refused |
| [spark-relative-path](spark-relative-path.md) | Spark skipped a write whose relative path named another directory |
| [spark-repeated-path](spark-repeated-path.md) | Spark skipped a write whose RDD listed a file twice |
| [spark-retry-after-rollback](spark-retry-after-rollback.md) | A Spark retry hid a rollback |
| [spark-reused-job-id](spark-reused-job-id.md) | Spark skipped another query under a committed job id |
| [spark-rival-in-first-second](spark-rival-in-first-second.md) | A Spark overwrite erased a commit of its first second |
| [spark-self-read-attribution](spark-self-read-attribution.md) | Spark attributed an overwrite's rows to the wrong read |
| [spark-self-read-call-sites](spark-self-read-call-sites.md) | A Spark overwrite replaced a commit after more forms of indirect read |
| [spark-self-read-through-link](spark-self-read-through-link.md) | Spark missed a scan of its own table behind a symbolic link |
| [spark-self-read-without-snapshot](spark-self-read-without-snapshot.md) | A Spark overwrite replaced a commit after a read that names no snapshot |
| [spark-slices-and-union-refusals](spark-slices-and-union-refusals.md) | Open: Spark refuses a retry with explicit slices, and a union with a newer collect() |
| [spark-slices-behind-sql-rdd](spark-slices-behind-sql-rdd.md) | Spark skipped a write with other slices behind a DataFrame's RDD |
| [spark-spill-order](spark-spill-order.md) | A Spark task wrote unsorted files after a spill |
| [spark-sql-script-read](spark-sql-script-read.md) | A Spark overwrite from a SQL script lost an append |
| [spark-stream-replay](spark-stream-replay.md) | Spark refused the retry of a query with BETWEEN or nullif |
| [spark-zombie-map-task](spark-zombie-map-task.md) | A zombie map task changed a shuffle under a Spark write |
| [spec-id-taken-by-rival](spec-id-taken-by-rival.md) | A job's manifests stated a rival's spec id |
| [stage-other-rows](stage-other-rows.md) | A replay of `job stage` with other rows looked like a retry |
| [staged-job-after-location-change](staged-job-after-location-change.md) | A job staged before `SET LOCATION` failed without a remedy |
| [stale-registry](stale-registry.md) | A successor committed a job that had failed |
| [stale-replica-health](stale-replica-health.md) | A stale replica reported ready |
| [stalled-commit-time](stalled-commit-time.md) | A stalled commit is dated before its publication (open) |
| [stalled-disk-exhausts-buffers](stalled-disk-exhausts-buffers.md) | A stalled disk exhausted its node's buffers |
| [stalled-uploads-hold-permits](stalled-uploads-hold-permits.md) | Stalled senders blocked every large upload for 5 minutes |
| [star-chain-plans-slowly](star-chain-plans-slowly.md) | A chain of `SELECT *` CTEs was planned slowly |
| [starting-engine-outlives-worker](starting-engine-outlives-worker.md) | A starting engine process briefly outlives its killed worker |
| [startup-cache-deleted](startup-cache-deleted.md) | A command deleted the startup cache of running nodes |
| [states-expired-by-earlier-release](states-expired-by-earlier-release.md) | An id that an earlier release had expired depended on one object |
| [status-after-rename-and-back](status-after-rename-and-back.md) | `job status` showed a committed job as open |
| [status-pages](status-pages.md) | The status and job pages stated false outcomes |
| [stopped-job-blocks-maintenance](stopped-job-blocks-maintenance.md) | A stopped job of another table blocked all automatic maintenance |
| [store-close-hangs](store-close-hangs.md) | Closing an embedded store node hung |
| [store-errors-erase-replicas](store-errors-erase-replicas.md) | Errors made the store erase intact replicas |
| [store-fixes-caused-regressions](store-fixes-caused-regressions.md) | The fixes for overload and temporary errors caused seven regressions |
| [store-id-split-by-retry](store-id-split-by-retry.md) | One write error gave a new store two ids |
| [store-start-deletes-log](store-start-deletes-log.md) | One failed system call at a start erased a log or bodies |
| [store-survives-uncaught-error](store-survives-uncaught-error.md) | An error ended a store node's task unnoticed |
| [stored-check-after-catalog-rename](stored-check-after-catalog-rename.md) | A stored check read an input after its table was renamed |
| [stored-check-after-copy](stored-check-after-copy.md) | A stored check did not find its table after a copy to another name |
| [stored-check-earlier-release](stored-check-earlier-release.md) | Release 0.1.0 committed without running a stored check |
| [stored-check-names-warehouse](stored-check-names-warehouse.md) | A stored check was told that a warehouse table does not exist |
| [stored-check-reads-foreign-input](stored-check-reads-foreign-input.md) | A writer's stored check showed rows of another writer's inputs |
| [stored-check-set-during-commit](stored-check-set-during-commit.md) | A stored check that was set during a commit was skipped |
| [stored-column-and-directory](stored-column-and-directory.md) | A stored column without usable statistics beat its directory |
| [string-agg-memory](string-agg-memory.md) | string_agg of a large group ran out of memory |
| [struct-flag-filter](struct-flag-filter.md) | A filter on the BOOLEAN field of a struct kept NULLs |
| [submission-lost-in-failover](submission-lost-in-failover.md) | A client got the outcome of another submission |
| [subquery-binds-outer-column](subquery-binds-outer-column.md) | A view or subquery read a column of the query around it |
| [subquery-filter-reorders-rows](subquery-filter-reorders-rows.md) | A filter by a subquery changes the row order |
| [sum-over-outer-join](sum-over-outer-join.md) | HAVING on a sum above an outer join lost every row |
| [summarize-large-table](summarize-large-table.md) | SUMMARIZE was refused on a large table |
| [summarize-of-cte-is-refused](summarize-of-cte-is-refused.md) | A large `SUMMARIZE` of a CTE was refused |
| [swapped-anti-join-casts-all-rows](swapped-anti-join-casts-all-rows.md) | An anti join of a small left side cast excluded rows |
| [symbolic-link-in-metadata](symbolic-link-in-metadata.md) | One commit through a symbolic link made a table depend on it |
| [table-created-during-listing-outage](table-created-during-listing-outage.md) | A table was created above another while listings failed |
| [table-in-foreign-location](table-in-foreign-location.md) | `drop` could delete the metadata of another engine's table |
| [table-of-other-case-captures-qualifier](table-of-other-case-captures-qualifier.md) | The table `"Events"` captured `events.id` |
| [table-token-and-restrictions](table-token-and-restrictions.md) | A catalog table's token and read restrictions were ignored |
| [tables-around-a-prefix](tables-around-a-prefix.md) | A prefix read the dead files of a table |
| [takeover-exceeds-job-limit](takeover-exceeds-job-limit.md) | A takeover admitted twice the limit of jobs |
| [tests-that-hide-faults](tests-that-hide-faults.md) | Tests that could hide a fault |
| [text-sample-exhausts-heap](text-sample-exhausts-heap.md) | Sampling a text input exhausted 2 GB |
| [thread-limit](thread-limit.md) | A thread limit stalled a coordinator, or failed its commit |
| [three-hung-attempts](three-hung-attempts.md) | Three hung attempts kept a batch from a healthy worker |
| [time-zone-minutes](time-zone-minutes.md) | The time zone UTC+05:30 lost its minutes |
| [timeout-at-refused-location](timeout-at-refused-location.md) | A timeout or abort did not end planning at a refused location |
| [timeout-delays-other-checks](timeout-delays-other-checks.md) | A timeout in planning made other jobs' checks wait |
| [timeout-while-planning](timeout-while-planning.md) | `--timeout` had no effect during planning |
| [total-size-counts-delete-files](total-size-counts-delete-files.md) | `total-files-size` counted removed delete files |
| [truncated-infinity](truncated-infinity.md) | An infinite nanosecond timestamp became finite |
| [truncated-nanoseconds](truncated-nanoseconds.md) | Nanoseconds were truncated before the query |
| [truncated-output](truncated-output.md) | A command exited 0 with part of its output |
| [tuple-subscript-compares-text](tuple-subscript-compares-text.md) | A subscript of an unnamed struct compared text |
| [undecodable-file-names](undecodable-file-names.md) | Local files with undecodable names were skipped |
| [underestimated-result-not-sorted](underestimated-result-not-sorted.md) | An underestimated result was not sorted across files |
| [undone-job-blames-earlier-release](undone-job-blames-earlier-release.md) | `JOB_UNDONE` named release 0.4.0 for a script that it never ran |
| [unfinished-copy-read-as-prefix](unfinished-copy-read-as-prefix.md) | A job read an unfinished copy as a prefix of Parquet files |
| [unguarded-defects](unguarded-defects.md) | The listed defects without a guard published wrong rows |
| [unlisted-defects](unlisted-defects.md) | Seven defects that docs/engine.md did not list |
| [unmasked-body-replaced](unmasked-body-replaced.md) | The file of another body was served for a body of release 0.1.0 |
| [unmasked-body-without-digest](unmasked-body-without-digest.md) | A replaced body of release 0.1.0 was served if no digest could verify it |
| [unnamed-struct-rounds-value](unnamed-struct-rounds-value.md) | An unnamed struct hid a stored value from its check |
| [unpinned-plan](unpinned-plan.md) | A plan of release 0.4.0 used a replaced view, or committed to a later table |
| [unread-column-is-null](unread-column-is-null.md) | A column that the planner thought unread was NULL |
| [unsampled-backfill](unsampled-backfill.md) | A backfill between the sampled batches multiplied files |
| [unsampled-code-is-respelled](unsampled-code-is-respelled.md) | A code outside the sample was respelled |
| [unsteady-tests](unsteady-tests.md) | Tests that failed now and then |
| [upgraded-table-lost-pointer](upgraded-table-lost-pointer.md) | An open append replaced an upgraded table that had lost its pointer |
| [uploads-consume-reserve](uploads-consume-reserve.md) | Concurrent uploads used up the reserve |
| [variant-inputs](variant-inputs.md) | Variants lost their instants, or all fields |
| [vended-keys-outlive-table](vended-keys-outlive-table.md) | Expired vended credentials stayed in use at a location that their table had left |
| [vended-reader-keys-block-writes](vended-reader-keys-block-writes.md) | A catalog's read-only credentials block writes to the same table by path |
| [verification-of-long-lists](verification-of-long-lists.md) | The verification of another engine's long lists ran out of memory |
| [verify-counts-deleted-rows](verify-counts-deleted-rows.md) | `verify` counted the rows of delete files |
| [verify-row-lineage](verify-row-lineage.md) | `verify` took row lineage columns for damage |
| [version-time-precedes-checks](version-time-precedes-checks.md) | Time travel showed a version before its publication |
| [volatile-operand-evaluated-twice](volatile-operand-evaluated-twice.md) | Rules evaluated `random()` or a sample twice |
| [where-with-collated-result](where-with-collated-result.md) | `--where` accepted rows that matched only under a collation |
| [wide-first-row-exceeds-memory](wide-first-row-exceeds-memory.md) | Wide any_value and DISTINCT ON ran out of memory |
| [wide-pivot](wide-pivot.md) | A wide PIVOT ran in one batch, or planned for minutes |
| [widened-key-or-column](widened-key-or-column.md) | A correction missed a rival's rows of a wider type |
| [window-input-computed-twice](window-input-computed-twice.md) | A window over a GROUP BY lost rows |
| [worker-losses-stop-job](worker-losses-stop-job.md) | Preemptions and one crashing worker stopped a healthy job |
| [worker-without-store-delays-jobs](worker-without-store-delays-jobs.md) | A worker without the store delayed every small job |
| [wrong-base-in-checks](wrong-base-in-checks.md) | `base` had an old schema, or was another version |
