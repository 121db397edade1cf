/** What the benchmarks of coordinators and workers share. */
@NullMarked
package dev.stagewrite.benchmarks.cluster;

import org.jspecify.annotations.NullMarked;
