# Cleanup

## Problem

Replays leave about 360 GB of orphans a run. Iceberg, Delta Lake, Lance and Paimon protect in-flight files by age alone, so a job that
outlives the limit can lose data.

## Decisions

- **Proof instead of age.** A job's files are deleted only after its state is final, and only if a head read later does not reference them.
- **No deletes while a job runs.** They would save 4% of storage for an hour, and they race: records are deleted when a job ends, a zombie
  re-creates one, and a paused cleaner takes the committed file for a loser.
- **States have their own prefix.** They were first under `_jobs/`, where every cleanup would have listed every job that ever ran. Now only
  jobs that still have objects are listed. A test compares the request counts after 2 and 34 jobs.
- **Files are matched by name, not by location.** Through a symbolic link, or in a copy of the table, no listed location equals a
  manifest's, and a comparison of locations would delete all data. Names are kept as sorted 64-bit hashes: 8 bytes a file.
- **Entry counts are checked.** Avro can read a truncated file as a shorter one. A manifest must match its count in the manifest list, and
  the list must match the snapshot's total.
- **It waits for the listing staleness bound.** Otherwise the cleanup after a job misses its last records, and counts keys that are
  already deleted.
- **One job needs only its own manifests** while its version is retained, because later versions reference a subset of its files.

A wrong first guess was to abort every incomplete upload of an ended job. In a local directory that includes another process's write of
the job's state, which would then report an unknown outcome. Uploads below `_states/` are left.

## Measurement

`bin/benchmark recovery`: 250,000 batches, 10,000 replays, 20 ms a request, 6 cores. The cleanup of the job took 2.39, 2.43 and 1.17 s,
and about 2,055 requests; it lists the 256 hash prefixes in parallel. An earlier run of the same cleanup code took 5.79 s. The simulated
store does not throttle deletes, as S3 does.

## Large tables

Three changes follow from counted requests and bytes; none was timed.

- A listing that ends inside a hash prefix continues with the remaining hash prefixes in parallel, without delimiters.
- References are kept by job. Above 8 million hashes, a job's manifests are read again when it is collected.
- A job that is clean a day after its deadline gets a record of its references, and is listed again only when they change. A record
  right after the first cleanup would hide a zombie's later files.
