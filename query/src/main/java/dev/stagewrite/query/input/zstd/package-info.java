/**
 * Decodes zstd frames (RFC 8878) that consist of short sequences, as Parquet's plain encoding
 * produces them. journal/input-decompression.md compares it with the zstd library, which decodes
 * the literals and all other frames.
 */
@NullMarked
package dev.stagewrite.query.input.zstd;

import org.jspecify.annotations.NullMarked;
