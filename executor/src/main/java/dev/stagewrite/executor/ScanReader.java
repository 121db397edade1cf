package dev.stagewrite.executor;

/** What reads the files of a SPLIT scan. */
public enum ScanReader {
  /** DuckDB's Parquet reader. */
  DUCKDB,
  /** The scan function. */
  FUNCTION,
  /** The scan function, which returns some text columns as an ENUM. */
  FUNCTION_WITH_ENUMS,

  /** The scan function's decoder, which passes its vectors to the sink without a query. */
  DIRECT,
  /** The scan function, which returns groups of rows to the query's aggregate. */
  AGGREGATED,
  /** The batch reads exchanges, and joins or filters their rows while it decodes them. */
  HEAP
}
