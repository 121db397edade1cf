/**
 * Resolves the names of tables, views and macros, and converts a statement that writes to the
 * request of its job.
 */
@NullMarked
package dev.stagewrite.planner.statement;

import org.jspecify.annotations.NullMarked;
