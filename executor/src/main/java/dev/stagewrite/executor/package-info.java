/** Executes the batches of a query job. */
@NullMarked
package dev.stagewrite.executor;

import org.jspecify.annotations.NullMarked;
