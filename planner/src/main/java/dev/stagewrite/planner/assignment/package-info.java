/** The rules by which a stored value reaches a column of a table unchanged. */
@NullMarked
package dev.stagewrite.planner.assignment;

import org.jspecify.annotations.NullMarked;
