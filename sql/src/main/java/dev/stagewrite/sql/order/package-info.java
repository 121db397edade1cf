/**
 * Keeps the implicit order of rows where docs/queries.md defines it, and finds what a query leaves
 * undetermined.
 */
@NullMarked
package dev.stagewrite.sql.order;

import org.jspecify.annotations.NullMarked;
