/** The import of Parquet files into a job. */
@NullMarked
package dev.stagewrite.query;

import org.jspecify.annotations.NullMarked;
