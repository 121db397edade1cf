/**
 * The encoding of exchanged rows: blocks of at most one DuckDB chunk, which copy the vectors'
 * physical values and so carry every type without loss. See docs/exchange.md.
 */
@NullMarked
package dev.stagewrite.exchange.block;

import org.jspecify.annotations.NullMarked;
