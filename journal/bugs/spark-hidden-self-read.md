# A Spark overwrite replaced a commit after an indirect read of its table

**Found** as a known issue of 0.2.0.

**Symptom.** Rows came from the table through `collect()`, an RDD, a checkpoint, file paths or `VERSION AS OF`. The overwrite erased a later append.

**Cause.** Only scans in the written plan counted, so the base was the version at `save`.

**Fix.** `IndirectReads` makes the version that was read the base, and the commit's conflict rules decide. The evidence is an RDD's input
partitions, the job ids in file paths, and Spark's status store, which has each execution's plan text with Iceberg's snapshot id. Stages
link an eager checkpoint to its execution. Local rows and lazy checkpoints are attributed to the latest read. The oldest read was
rejected, because it would refuse a program that reads again after a conflict.

**Cost.** An overwrite with independent local rows is refused if the application collected an outdated version, and so is a deliberate
restore by time travel. `base-version` accepts both. The refusal comes after the query has run.

**Open.** In the status store of a PySpark run, `df.rdd.collect()` left no execution, and `count()` left only a `LocalTableScan`. A literal
has no lineage, and counting literals would refuse nearly every overwrite. docs/spark.md lists the other undetected forms.

**Test.** `HiddenSelfReadTest`. `StoreAndCatalogTest` restored a version by time travel over later commits, which is this bug;
it now expects the refusal, and then sets `base-version`.
