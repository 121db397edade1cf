/** The servers and the loads of the store benchmark. */
@NullMarked
package dev.stagewrite.benchmarks.store;

import org.jspecify.annotations.NullMarked;
