# A Spark task wrote unsorted files after a spill

Found by an independent tester (a model), testing the clients. One task with 600 MB in 100 partitions of a sorted table wrote 84
unsorted files of 101.

**Cause.** `RowSorter` compared only the partition index, and Spark's merge of spill files is not stable.

**Fix.** The sort prefix also holds the row's position.

**Test.** `SpillOrderTest`.
