# The batches that write table partitions

## Problem

On 24 one-core workers, the last stage of the large run took 43 of 175 s (terabyte-run.md). Its 30 days had 335 MB each. A partition was divided only
into batches that each wrote a full file, so 24 slots got 30 batches: one full round, and a second with six. Nothing was uploaded until the first
batches had finished.

For 1 TB on 600 slots the same rules give about 780 batches of 320 MB (calculated), because they assumed that every batch reads every producer. A batch
that holds a part of one exchange partition reads only its own producers, so dividing further adds no request.

## Options

| Option | Batches for 30 days of 335 MB on 24 slots | Decision |
|---|---|---|
| Full files only | 30 of 335 MB | 62% of the slots' time is used |
| Four rounds, with at least a quarter of the target file size | 90 of 112 MB | Chosen. The same rule gives 2,400 of 104 MB for 1 TB on 600 slots |
| Eight rounds, as for whole partitions | 180 of 56 MB | Rejected: the files would have less than half of the target size |

These counts are from `ExchangeDividerTest` or calculated; no option was timed. The store also limits this stage: three copies of 10 GB over ten links of 100 MB/s take 30 s.

The planner does not know how many table partitions an exchange partition holds, and each writer adds a file to each of them. So only an exchange partition
of 1.5 times the mean is divided further. With many table partitions in each, none reaches that.

The batches run largest first if there are at most 16 rounds.
