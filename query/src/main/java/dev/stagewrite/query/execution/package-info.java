/** Executes the batches of a query job. */
@NullMarked
package dev.stagewrite.query.execution;

import org.jspecify.annotations.NullMarked;
