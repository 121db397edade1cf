# Large values outside the log

A 32 MB file in the log would be written twice, and would delay every small write of its group. So the
receiving node streams it to the three replicas, and commits only its name once two have synced it.

## Reclaiming files without clocks

A file that no entry names is either abandoned or about to be committed. An age limit would delete the
body of a writer that pauses between the upload and the commit.

| Option | Verdict |
|---|---|
| Age limit | Loses acknowledged data after a long pause. |
| A log entry that reserves each body | Safe, but a second commit for every upload, and a dead writer still needs fencing. |
| Number the bodies of a session, and send the lowest open number with every batch | Chosen. No extra round trip. |

A body is garbage when it is unreferenced and either below its session's watermark or of an earlier
session. Both facts are in the log and never revert, so even a lagging replica decides safely. The 10 s
delay before a deletion is only for reads in progress. One slow upload holds back its session's
watermark; that delays only abandoned files, because an overwritten or deleted body is known directly.

## Checksums and zero-copy reads

`sendfile` never shows the bytes to the process, and a corrupt block must be found before it is sent.
The node first reads the range through a 256 KiB buffer and checks a CRC32C for each 64 KiB, then calls
`sendfile`. That pass also loads the page cache on a worker thread, so the event loop does not wait for
the disk. `mmap` was rejected: Java 17 unmaps only in garbage collection, so deleted files would keep
their space. The receiving node computes the checksums, so they also cover the transfer to the replicas.

## A slow third replica

Waiting for all three lets one node stall every upload. Never waiting either buffers without bound or
drops healthy replicas on a busy machine. An upload waits for the third replica for 500 ms in total,
then drops it, and later uploads of that group do not wait for it for 5 s. The replica copies the body
when it applies the entry and finds no file.
