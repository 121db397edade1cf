# Spark skipped a write with another Iceberg split size

**Found by** an independent tester (a model) of the fixes of the Spark connector.

**Symptom.** Under a committed job id, `mapPartitions` over six splits was skipped as a retry of the same over one. It was a regression.

**Cause.** The digest had only the files of the splits.

**Fix.** It has the number of splits if a function reads whole partitions. Their grouping varies between equal scans, and stays omitted.

**Test.** `RetriedRddTest.comparesTheNumberOfIcebergSplitsIfAFunctionReadsPartitions` failed without the fix.
