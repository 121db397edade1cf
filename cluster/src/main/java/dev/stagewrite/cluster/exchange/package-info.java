/** Tracks the single copies of exchange data, and deletes those on a worker's disk. */
@NullMarked
package dev.stagewrite.cluster.exchange;

import org.jspecify.annotations.NullMarked;
