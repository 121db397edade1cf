/** The simulated store, the synthetic job and the Iceberg peer of the protocol benchmarks. */
@NullMarked
package dev.stagewrite.benchmarks.protocol;

import org.jspecify.annotations.NullMarked;
