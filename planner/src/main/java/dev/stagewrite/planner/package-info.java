/**
 * Turns a query into a graph of query stages. DuckDB binds it, decorrelates it and orders its
 * joins; this package decides where rows must move.
 */
@NullMarked
package dev.stagewrite.planner;

import org.jspecify.annotations.NullMarked;
