/**
 * Decodes flat Parquet columns into DuckDB's vectors, and leaves out rows that fail the query's
 * filters. journal/parquet-scan.md compares it with DuckDB's reader, which reads all other files.
 */
@NullMarked
package dev.stagewrite.parquet.scan;

import org.jspecify.annotations.NullMarked;
