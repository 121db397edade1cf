# A REST catalog as the version pointer

## Problem

An output that was registered in another catalog went stale with the next commit, and broke after `gc`. Mirroring each commit there
would be a second update that can lag or fail, so the catalog's own commit had to become the pointer. `model/catalog.pml` gave the rules.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Client | Iceberg's `HTTPClient` and `AuthManager` | `RESTCatalog` derives the requirements itself, omits the schema's, and cannot resend a stored request. |
| The request | The difference between the base and the metadata that a pointer commit would write | A second builder would repeat the rules for schemas, specs and row ids. |
| States | A configured location | A default beside the table cannot be found once the table is dropped or moved. |
| File prefix | It contains the table's UUID | After a rename, a new table of the old name gets the same location. Equal job ids would share a prefix, and one's cleanup would delete the other's files. |
| A refused commit | Resend, fence, and give up after three fences | The model does not bound retries. A catalog that refuses the commit but accepts the fence would use up sequence numbers for ever. |

## What the real server showed

The first test run failed on every commit: the fixture's clock was days ahead, and Iceberg refuses a snapshot over a minute ahead of the
server. The fences passed, so this was the endless case above, and the bound reported the server's reason.

Spark then failed to read a table after `gc`. Cleanup counted only data manifests as references, and deleted a delete manifest that a job
had rewritten. The unit test had passed, because its scan skipped that manifest for having no live entry. The same omission let a
partition overwrite pass over another engine's row deletes.

## Limits

No requirement covers the number of a table's specs. If another engine adds a spec without a new partition field and restores the
default, all within one commit's round trip, a job that adds a spec gets another id than its manifests state.

A catalog that hides snapshots is recognized by a snapshot log that names them, or by Nessie's table property. One that trims both
looks like a table after expiry.
