/** The query stages with which upserts, deletes and compactions replace single data files. */
@NullMarked
package dev.stagewrite.planner.correction;

import org.jspecify.annotations.NullMarked;
