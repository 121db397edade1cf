/** Encodes Spark rows as Parquet files with Iceberg field ids and column statistics. */
@NullMarked
package dev.stagewrite.spark.parquet;

import org.jspecify.annotations.NullMarked;
