/**
 * Divides scripts into statements, and statements into clauses. DuckDB parses every query and
 * expression in them.
 */
@NullMarked
package dev.stagewrite.sql.statement;

import org.jspecify.annotations.NullMarked;
