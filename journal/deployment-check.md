# What the first independent check of the chart and of dbt found

The check installed the release archive and ran the chart's commands as user 10001, with a table of 1.2 GB. Unlike the project's tests, it
also gave each restarted pod a new address.

| Failure | Cause | Fix |
|---|---|---|
| A coordinator with `--sql-port` did not start | Helm generates a PKCS #1 key. Vert.x reads it, and Arrow's `useTls` does not | Flight SQL gets its key managers from Vert.x |
| A restarted store node was ready after 121 s, and the next one not within 150 s | Vert.x keeps a resolved address for 5 minutes, whatever its TTL | Peers resolve a name again after 5 s |
| The dbt adapter of the archive had no macros | The archive had only `.py` files | The packaging test compares every installed file with the sources |
| An incremental dbt model could store 10.5 as 11 | The first night's CSV file made the column `BIGINT`, and `INSERT` casts | A model whose type could be rounded is refused |

## Resolving a peer's name

Resolving only after a failed connection would also survive a long DNS outage. Vert.x has no call that drops one address, so that would have needed
a resolver of our own. With 5 s, the DNS record's TTL decides, and an outage that outlasts it stops replication until DNS answers again.

## Rounding in dbt

A test of each value would refuse fewer runs, such as one with 10.0 for a `BIGINT`. But it changes the statement's text when the table's type changes,
and a `job_id` refuses other text. So the adapter compares types before the statement is recorded.

`INSERT` in `stagewrite sql` still rounds. It promises DuckDB's rows, and `SET amount = amount * 1.1` depends on that cast.
