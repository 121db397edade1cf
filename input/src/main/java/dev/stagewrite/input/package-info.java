/** The stored description of a pinned input, and its division into batches. */
@NullMarked
package dev.stagewrite.input;

import org.jspecify.annotations.NullMarked;
