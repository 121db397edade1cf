# Choosing store nodes by their load

## Problem

Sixteen workers wrote 35 GB to 32 store nodes. For the last 10 to 15 s of a 60 s stage the workers were idle, four store nodes used over 70% of their
CPU, and a third of the nodes under 25%. Each group gets an equal share of the files, but the machines differ in speed.

## Tried

"Send large objects to the least busy store nodes" let each node report its writes in progress and its free space in a response header. Before an upload
of 4 MB or more, a writer probed the nodes of four groups, and named the file so that it fell in the least busy one.

Seconds on 16 workers and 16 store nodes, alternating; all checksums were equal:

| Job | Equal shares | Least busy of four |
|---|---|---|
| `deduplicate_unordered`, which writes 10 GB | 30.9, 29.1, 29.5, 29.3 | 33.5, 31.1, 29.4, 33.5 |
| A copy of 20 GB | 43.5, 40.4, 35.6 | 44.1, 35.4, 37.0 |

It gained nothing there, so the next commit removed it. A series on the 32 nodes that had shown the problem was invalid, because workers restarted during it.
On 64 workers and 64 store nodes, the reference job took 18.8, 16.0 and 14.7 s with equal shares, and then 14.1 and 14.6 s with this design. Those runs did not
alternate, and the first series was still warming up.

The likely reason is that each slot uploads only two or three files in such a stage. The end of the stage is then the duration of one upload, wherever it goes.
Uploading a file while it is encoded would shorten that, but the bundled store copies the parts of a multipart upload when it completes. At 40 TB these
seconds would be about 1% of a stage (extrapolated).
