/** Estimates of row counts and sizes. They choose among plans that are all right. */
@NullMarked
package dev.stagewrite.planner.estimate;

import org.jspecify.annotations.NullMarked;
