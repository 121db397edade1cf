/** The queries, the result check and the Spark peers of the reference benchmark. */
@NullMarked
package dev.stagewrite.benchmarks.reference;

import org.jspecify.annotations.NullMarked;
