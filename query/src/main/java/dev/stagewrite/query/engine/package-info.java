/** The embedded DuckDB instance and SQL text helpers. */
@NullMarked
package dev.stagewrite.query.engine;

import org.jspecify.annotations.NullMarked;
