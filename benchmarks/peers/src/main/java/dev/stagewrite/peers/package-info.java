/** The Spark process that the benchmarks start and keep warm. */
@NullMarked
package dev.stagewrite.peers;

import org.jspecify.annotations.NullMarked;
