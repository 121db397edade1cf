# Damage to a table

## Problem

One deleted pointer, one deleted job state or one flipped bit in a manifest made later commands publish a job twice or delete committed
files, with exit code 0. A copied table silently depended on the original's files.

## The model corrected the rules

`model/damage.pml` has two first jobs, an expiry, an abort, a late cleanup, and one deletion or restore of the pointer or a state at any
moment: 3.0 million states. The first draft of rules 25 and 26 never stopped a healthy table, but missed damage.

| Counterexample | Correction |
|---|---|
| A committer crashes between update 1 and its record. Update 2 is confirmed, and the pointer is deleted. Record 1 is missing, so a new table starts | An update first creates the record of its base if that is missing |
| Cleanup reads a restored pointer and finds the next record. The pointer then moves, so there is no contradiction, and cleanup trusts the outdated head | A reader that finds the next record starts again with the new pointer |
| An unconfirmed update is lost and its job aborted. An expiry with the lost head then records COMMITTED, while cleanup deletes the files | Only `repair` changes an ABORTED state |

Three more guards came from reasoning, and the model fails without each: cleanup and the resolver of an intent check the records too,
and a commit repeats the check for referenced files, because a state can be restored to OPEN after its version expired.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a manifest's checksum is | In its own Avro header | In the manifest list: the list's own checksum would then be in the metadata file, and the three could no longer be encoded in parallel. Another codec: old readers lack zstd, and a codec does not cover the header |
| Where data files' checksums are | In the manifest's header, 9 bytes an entry | Separate files, which Trino's `remove_orphan_files` deleted. `key_metadata`, which readers take for encryption |
| Metadata files | A first JSON property | No checksum: a flipped digit of a field id parses. A table property: another engine would carry it into its own metadata |
| Where pointer records are | `_pointers/` | `metadata/`: restoring that directory would restore the evidence with the pointer |
| Tables without records | One listing of `metadata/`, beside planning, for a new table or a head of 0.1.0 | Writing records from the metadata log, which misses damage before the first update |
| A lost state of an expired job | List the job's data prefix, only if a retained snapshot has an expired parent; read manifests only if it has files | A listing on every open. A list of job ids in the table, which grows without bound |
| A job that `--accept-pointer` discards | ABORTED | Rolled back: repeating its id would report `committed` without its rows |
| Backup | A `copy` command that rewrites locations | Only a procedure for other tools: its result can be neither verified nor restored elsewhere |

## Tests

`TableDamageTest` truncates, flips, deletes and restores every object of a small table. The fsync test reads the JDK's `jdk.FileForce`
events, so it needs no hook in the store and fails if a real call is removed.

Merging manifests exposed one more path: copying a damaged entry from a manifest without a checksum into one with a checksum makes cleanup
trust it. A commit therefore checks that those files exist.
