# Table format

## Problem

Dashboards must read the table with no code of ours, see only whole versions, and need no catalog service.

## Options

No option was built except the chosen one. The comparison rests on other projects' documented behaviour and on earlier trials of the readers.

| Option | Result |
|---|---|
| A format of our own | No existing reader. |
| Delta Lake or Lance, which commit by creating log entry N+1 | A deleted key is forgotten, so a stalled writer can re-create a collected entry and believe that it won. SlateDB documents this race. |
| Iceberg with `v<N>.metadata.json` | Iceberg's Hadoop reader probes for N+1, and would read a candidate that was never committed. |
| **Iceberg, with `version-hint.text` as the pointer, naming `00007-<uuid>`** | pyiceberg and Polars read it by path and never see a candidate. Spark and Trino need the REST catalog. |

Iceberg v2 also lets a manifest inherit its snapshot id and sequence number, so manifests can be written hours before the commit and
survive its retries.

## Consequences

- Metadata is edited as JSON and validated by Iceberg's parser. Iceberg's builder reads the system clock and renumbers spec ids that staged
  manifests already contain.
- An overwrite has no parent. With one, it would have to list 250,000 DELETED entries at commit time.
- Only an overwrite changes the partitioning, and a rollback restores it. Every version thus has one spec, and a partition overwrite never
  compares partitions of two specs.
- "Since rolled back" cannot be derived from parents, because overwrites have none, nor from the snapshot log, which expiry trims. Each
  snapshot instead records the intervals of versions undone at its commit. That also handles a rollback of a rollback.
- An old spec's field can collide with the name of a new column, which Iceberg refuses. The editor renames the partition field.
- Identity partitions of uuid, float and double were accepted at first. The reader tests showed that pyiceberg and Iceberg Java then skip
  matching files, so they are refused.
