# Arrow Flight SQL

No SQL client could connect. The HTTP API returns a result as one JSON document of at most 32 MB, from the process that also plans jobs.

## Where the server and the queries run

| Option | Verdict |
|---|---|
| Translate the JSON result of the HTTP API | It keeps the size limit, and parses every value's text again |
| A child process with both gRPC and DuckDB | One crash closes every connection, and the rights need a second copy of the users |
| gRPC in the coordinator, queries in the planning process | An analyst's query that passes the memory limit restarts the planning of the nightly job |
| gRPC in the coordinator, queries in a second child process (chosen) | It costs a JVM, which starts with the first query |

The child sends Arrow messages of about 1 MiB through the existing pipe, and waits for an acknowledgement after two. A spool file would need unbounded disk
for `FROM range(1e12)`, and a socket a second channel with its own authentication. These options were compared by design, and only the last was built.

DuckDB's driver materializes a result unless `jdbc_stream_results` is set: an error at row 50 million arrived before the first row.

## Handles without state

A handle is the statement's text and its bound values. A table of handles would need an expiry, a memory limit and an owner, and a failover would lose it.
Each execution is therefore planned again.

## Parameters

The JDBC driver 19 stores a value in the vector that the server declared. Its source shows that it casts a `long` to `int` silently, and that it writes milliseconds
into a vector of any unit, which would make a timestamp 1,000 times too small. So the server declares 64-bit integers and milliseconds. Declaring every parameter a
string fails, because the driver then refuses `setInt`. DuckDB infers the types over empty tables. It stops at the first parameter without a type, so the server
fixes that one as a string and binds again.

## A small query's time

The driver prepares every query, so each was planned twice and started two engines. Starting and closing those had 17 of 41 stack samples. These are medians
of a warm sum over 10,000 rows, on a local cluster with 8 cores.

| Step | Idle, ms | While a job uses every core, ms |
|---|---|---|
| First version, on a busy machine | 230 | Not measured |
| A spare engine starts ahead of the query, and the used one closes after it | 130 | 295 |
| The prepared statement is also described on the planning engine | 115 | 250 |

In the last run, 6 of 35 queries beside the job still took over 300 ms. Four of those were among the first five, in a client that had just started.

## Wide rows

The coordinator held two whole messages of each result as Base64 text, and a message has at least one row. So 12 slow clients of 15 MB rows exhausted a heap of 256 MB,
and the coordinator killed itself. By the same arithmetic, 64 such clients need about 3 GB.

A lower row limit would refuse valid rows, and fewer streams would delay ordinary queries. The child now cuts each message into chunks of 1.25 MiB, and the coordinator
reassembles a longer message only within a shared budget of 32 MiB, which it holds until gRPC has sent the message. The same 12 clients then got all their rows.

## Failed writes

A failed write left its job open for the 7 days of its deadline, which stops automatic compaction and pins versions. Its message advised `--restart`, which a JDBC client lacks.
The Flight server cannot abort the job itself, because a job that fails within the first poll never reports its table. So the submission has `shouldAbortOnFailure`.

## An empty batch

A loader usually calls `executeBatch()` every N rows and once at its end. If that last batch is empty, the JDBC driver 19 binds nothing and sends its previous values again, so the
last N rows were inserted twice. The request equals a deliberate repetition.

| Option | Verdict |
|---|---|
| Ignore the repetition | It drops the rows of a deliberate one |
| Derive the job id from the statement and its values | It needs no memory, but also refuses the values A, B, A |
| Refuse only repeated batches of several rows | A batch of one row is still doubled |
| Refuse the values of the statement's previous call (chosen) | A deliberate repetition needs a new prepared statement. Another coordinator, or a restarted one, does not know the previous call, so it refuses the statement |
