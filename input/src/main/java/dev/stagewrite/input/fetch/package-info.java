/** Copies the needed parts of a pinned input to local files that the engine reads. */
@NullMarked
package dev.stagewrite.input.fetch;

import org.jspecify.annotations.NullMarked;
