/** Moves work from the query of a stage into its Parquet scan. */
@NullMarked
package dev.stagewrite.planner.scan;

import org.jspecify.annotations.NullMarked;
