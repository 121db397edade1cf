/** Encodes DuckDB's vectors as Parquet files with Iceberg's statistics and partition values. */
@NullMarked
package dev.stagewrite.parquet.encoder;

import org.jspecify.annotations.NullMarked;
