/** The embedded DuckDB instance and SQL text helpers. */
@NullMarked
package dev.stagewrite.engine;

import org.jspecify.annotations.NullMarked;
