/** The query suites: their data, queries, engines and result checks. */
@NullMarked
package dev.stagewrite.benchmarks.suite;

import org.jspecify.annotations.NullMarked;
