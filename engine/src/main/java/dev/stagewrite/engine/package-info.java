/** The embedded DuckDB instance and the formatting of SQL text. */
@NullMarked
package dev.stagewrite.engine;

import org.jspecify.annotations.NullMarked;
