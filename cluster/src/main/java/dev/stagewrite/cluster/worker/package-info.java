/** Pulls batches from a coordinator and runs them. */
@NullMarked
package dev.stagewrite.cluster.worker;

import org.jspecify.annotations.NullMarked;
