/** Copies the needed parts of a pinned input to local files that the engine reads. */
@NullMarked
package dev.stagewrite.query.fetch;

import org.jspecify.annotations.NullMarked;
