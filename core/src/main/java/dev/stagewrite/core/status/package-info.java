/** Read-only views of a table's jobs. */
@NullMarked
package dev.stagewrite.core.status;

import org.jspecify.annotations.NullMarked;
