/** Serves and deletes the exchange data on a worker's disk. */
@NullMarked
package dev.stagewrite.cluster.exchange;

import org.jspecify.annotations.NullMarked;
