/** Reads Parquet footers, and copies column chunks into private files without decoding them. */
@NullMarked
package dev.stagewrite.parquet;

import org.jspecify.annotations.NullMarked;
