/** Schedules batches and commits jobs. All durable state is in the store. */
@NullMarked
package dev.stagewrite.cluster.coordinator;

import org.jspecify.annotations.NullMarked;
