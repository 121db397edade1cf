/** Finds the files or the snapshot of an input at submit, and pins them. */
@NullMarked
package dev.stagewrite.planner.source;

import org.jspecify.annotations.NullMarked;
