# A request that is delayed across `drop` reaches the next table

**Found by** the project, with [the fix of cleanup after a drop](cleanup-after-drop.md). It is open. The designs below were examined, and none was built.

**A DELETE of `gc` removes a file of a restored copy.** The copy has the same key and bytes, and so the same ETag; no condition on the request
tells the two apart, and `copy` cannot see a request in flight.

| Design | Why not |
|---|---|
| `copy` gives files new names | They must differ for each restore and be stable across repetitions, which needs a stored nonce. Restoring one file by name would end |
| `gc` stores a marker that outlives `drop`, and `copy` refuses while it exists | A new stored object, which earlier releases do not write. The marker of a killed `gc` cannot be told from a paused one's, and would block restores for good |

**A pointer record makes the new table ask for `repair`.** Nothing is lost; the table is refused until `repair --accept-pointer`.

| Design | Why not |
|---|---|
| The record holds the table's UUID | Release 0.2.0 refuses unknown properties. A restored copy has the same UUID |
| Readers ignore a record whose metadata file is missing | A restore of `metadata/` to before the last commit leaves the same objects, and must be detected (rule 25) |
| The writer deletes its record if its metadata file is gone | Only maintenance deletes objects (`DependencyTest`), and a writer that is killed with the request in flight still leaves it |

**A DELETE of the pointer, on a store that ignores its condition,** removes the next table's pointer. That table is refused until `repair`, and loses nothing.
Leaving the pointer in place would avoid the request, but every dropped table would then keep a hint that names no file.

**Tests.** `known-issues/delayed_gc_deletes_restored_plan.py`, and `RepeatedRequestTest.knownIssueDelayedDeleteWithoutConditionSparesNextPointer`.
