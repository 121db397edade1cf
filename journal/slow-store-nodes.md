# Uploads through a slow store node

## Problem

In a run of 108 GB on 64 workers and 32 store nodes of one core, one node had about half the speed of the others. The last stage's slowest uploads of 100 MB took 34 to 42 s,
and the stage ended about 35 s after most workers had finished.

A write needs two of three replicas, and drops one that lags. But the node that receives an upload also forwards it, so that node cannot be dropped, and it got a third
of its groups' uploads. It also copied every body from which it had been dropped. In the tail it received 56 to 81 MB/s, and sent 2 to 18.

## Options

| Option | Outcome |
|---|---|
| A longer timeout for an upload that has run for long | Not built. Eight uploads timed out, seven of them after 9 to 28 s, so they were slow before they stalled. Waiting longer would have kept them on that node |
| Choose the node by the speed of a client's earlier uploads | Not built. A worker made five uploads to 32 nodes |
| Let the node refuse an upload | Not built. The server sends `100 Continue` before it sees the request, and a refusal is wrong when all replicas are behind |
| Slow the repairs down beside uploads | Not built. It would lengthen the time in which a body has two copies |
| The node says in each response that it is repairing, and a large upload asks first | Chosen |

Repairing is the one sign of slowness that a node has of itself. The header only orders otherwise equal replicas, so it never refuses an upload. The question is a HEAD request,
which an upload of at least 16 MiB sends unless the node has answered in the last 5 s.

## Result

Three nodes ran on one loaded machine, and signals stopped one of them for 97 of every 100 ms. Three threads uploaded 18 objects of 40 MB. The clients alternated, each in a new process.

| Client | Total, s | Slowest upload, s |
|---|---|---|
| Before | 14.9, 12.9, 7.7 | 7.1, 6.2, 4.0 |
| After | 8.1, 6.8, 6.7 | 2.8, 3.6, 2.2 |

It was not measured on separate machines. Uploads that start before a node's first repair still pass through it.
