/** Benchmarks. Each class with a main method is one command of {@code bin/benchmark}. */
@NullMarked
package dev.stagewrite.benchmarks;

import org.jspecify.annotations.NullMarked;
