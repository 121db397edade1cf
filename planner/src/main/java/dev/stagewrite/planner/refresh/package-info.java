/** Finds the rows of a table that the changes of its query's inputs affect (docs/refresh.md). */
@NullMarked
package dev.stagewrite.planner.refresh;

import org.jspecify.annotations.NullMarked;
