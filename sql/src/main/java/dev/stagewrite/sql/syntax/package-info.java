/** Immutable syntax trees of SELECT statements, which DuckDB parses and prints. */
@NullMarked
package dev.stagewrite.sql.syntax;

import org.jspecify.annotations.NullMarked;
