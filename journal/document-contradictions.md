# Contradictions between the documents

A model that did not write the code listed 14 at c601b19. Only 4, 5, 6 and 13 narrow a sentence, each to what another page already said.

| # | Contradiction | Resolution |
|---|---|---|
| 1 | No listing decides the batches, but a prefix input is listed | The first is about staged batches. The pages say so |
| 2 | No value is lost, but nanoseconds were truncated | [Fixed](bugs/truncated-nanoseconds.md) |
| 3 | `job run-batch` restarts stages, but may not write states | That batch needs the coordinator's permissions |
| 4 | Statistics never skip a row, but a caller's metrics are trusted | An assumption of the promise: the committer does not read data files |
| 5 | A corrupt input fails, but a skipped page is not decoded | No row of such a page reaches the result, and its checksum is verified |
| 6 | A compaction never stops an overwrite, but the versions between must be retained | An expiry stops it, and the page says so |
| 7 | Unfinished jobs continue, but some need `--restart` | They continue; those with a wrong plan should be restarted |
| 8 | `--restart` for an aborted job | It needs a new id |
| 9 | A changed input exits 7, or 2 | 7 while the job runs, 2 at a resume |
| 10 | Whether `compact` runs checks | It runs `--check`, and no stored check |
| 11 | The SQL limit in bytes or characters | Characters, and bytes for `--sql-file` |
| 12 | Exchanges have no size limit, or 8 GB | 8 GB for one that a batch reads whole |
| 13 | Clocks may be hours apart, or 15 minutes | The client corrects its clock; the limit applies to a signed request |
| 14 | A damaged pointer record has no effect, or needs `repair` | A corrupt one has none. An intact one with another value needs `repair --accept-pointer`, as tried on a local table |
