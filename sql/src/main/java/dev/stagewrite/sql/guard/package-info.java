/**
 * Avoids the known wrong results of the embedded DuckDB version. Each guard has a case in {@code
 * EngineGuardsTest} that fails once DuckDB no longer needs it. See docs/engine.md.
 */
@NullMarked
package dev.stagewrite.sql.guard;

import org.jspecify.annotations.NullMarked;
