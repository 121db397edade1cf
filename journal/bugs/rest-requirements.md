# Two races that no REST requirement covers (open)

**Found by** independent testers (models).

`TableRequirement` in Iceberg's `open-api/rest-catalog-open-api.yaml` (commit 00342e56) has eight kinds, as has `UpdateRequirement` in Iceberg 1.12.0. They assert that the table is absent, or its UUID, a ref's snapshot,
the current schema id, the default spec id, the default sort order id, the last field id or the last partition field id. None names a metadata location, a property or the fields of a spec.

## A check that another engine stores during the request

Setting a property changes none of those values, and no update fails because of a property: `set-properties` and `remove-properties` are unconditional. So every request that the catalog accepts before the rival's change
is also accepted after it, and no fix is possible. A check that Stagewrite stores is covered, because it adds a snapshot.

**Test:** `CatalogAuditTest`; the race is now [detected afterwards](catalog-commit-audit.md).

## A spec id that is given to other fields during the request

An overwrite returns to the unused spec S. The rival expires S, creates other fields under its id from partition fields that exist, and restores the default. All asserted values are then as before,
so only an update that fails could tell the two states apart. [A guard](reused-catalog-ids.md) now does so, and the same for schemas. Two cases stay open:
the rival also creates the fields of S again under another id, and restores the highest id; or it strikes during a second try, which has no guard.

An earlier version of this entry claimed that no request could detect the race, which an independent tester (a model) disproved. It had considered only these options, by reading Iceberg's `TableMetadata.Builder`:

| Option | Why it fails |
|---|---|
| Add the spec again, and make the last added one the default | That is refused if the spec exists, which is the state that must be accepted |
| Remove S, and add the spec again | It gets the highest id plus one, and the manifests state S. If the rival has used S on a branch, this also destroys the spec of its files |
| Add the spec and a dummy, and check the dummy's id | It asserts only the highest id, which the rival's expiry can also change |
| Make S the default in a request of its own | A commit that then fails has changed the table's partitioning. The rival can still move the default away, and back to a new S |
| Refuse to return to an unused spec | The catalog gives those fields no other id, so the table could never have that partitioning again |

**Test:** `CatalogAuditTest`; the race is now [detected afterwards](catalog-commit-audit.md).
