# Why the store is not a packaged one

The commit protocol rests on one property of the store: of two conditional writes to a key, one
wins, and the winner survives a node failure. A local cluster, the demo and the fault tests need a
store with that property.

MinIO and SeaweedFS were tried first, as several processes on 10 cores and one disk (single runs,
before this project had code):

| | MinIO 2025-01-20, 4 nodes | SeaweedFS 4.18, default filers |
|---|---|---|
| `If-Match` on a missing key (S3: 404) | 200 | 412 |
| A node killed and restarted | False 404s in 1 of 3 runs | Two winners on 4 keys; 34 lost increments |
| A node wiped | 14 lost increments in 1 of 15 runs | Several winners on 8 keys; 55 lost increments |
| 1 KB conditional PUT/s; GET/s | 635; 3,001 | 2,133; 11,335 |

Two winners on a fragment key is a doubled batch, and a lost increment on the version pointer is a
lost commit. SeaweedFS on etcd had no such violation, but did not repair a wiped node by itself and
adds a second replicated system to operate. Newer releases of both fix some of this. Ozone was not run.

So the store is assembled from libraries: Ratis for consensus and the log, RocksDB for state, Vert.x
for HTTP. It implements only the S3 operations that the writer and its readers use, and the writer
uses only the public S3 API.
