/** Turns a request into a stored plan of batches. */
@NullMarked
package dev.stagewrite.query.plan;

import org.jspecify.annotations.NullMarked;
