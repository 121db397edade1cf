/** The executor's side of a write: one Spark task is one attempt of one batch. */
@NullMarked
package dev.stagewrite.spark.task;

import org.jspecify.annotations.NullMarked;
