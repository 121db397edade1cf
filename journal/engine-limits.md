# Limiting and cancelling DuckDB

Findings with duckdb_jdbc 2.0.0.1. `EngineTest` covers the limits and the interrupt.

- `max_temp_directory_size` has no effect as a connection property: a query spilled past 1 MB without an
  error. It works as a `SET` statement.
- `jdbc_stream_results` was turned on and then off again. With it, a failure during `ResultSet.next()` is
  reported as "Invalid result set", and the cause is lost. Large results use the chunk API instead.
- `Statement.cancel()` does nothing between the chunks of a result, and `DuckDBConnection.interrupt()`
  needs a lock that a fetch holds. The engine calls the native interrupt by reflection, and repeats it
  every 20 ms until it is closed, so that a query that starts just after the call stops too.
- A shutdown hook that deleted the scratch directory was wrong: a worker finishes its batches after
  SIGTERM. The hook now deletes only idle files. What a killed process leaves is found by a file lock, not
  by a process id, which containers reuse.
