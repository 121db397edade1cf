# A merged job never left a slow store node for the second copy

**Found by** an independent tester (a model) of the cluster under faults.

**Symptom.** After the workers of a merge had restarted, one of six store nodes had a link of 500 kbit/s, or dropped large packets. A job of 5 s was unfinished after 200 s.

**Cause.** Readers turned to the spare only after a loss. The slow node answered the store's probes, so its copies were never lost, and every repeated attempt chose the same copy.

**Fix.** `HedgedRead` also reads the spare if the recorded copy is unavailable, or late by 5 s and the transfer's time at 10 MB/s. The first copy to deliver a byte wins, and the spare's own failure is ignored.

**Test.** `HedgedReadTest`. The tester's two jobs then took 24 and 18 s, with the right rows.
`job run-batch` also finished a merged job whose workers were gone: with both copies, without the recorded ones, without the spares, and without either.

**Cost.** Each read of that node's copies waits those 5 s. If the whole store is that slow, both copies are read.
