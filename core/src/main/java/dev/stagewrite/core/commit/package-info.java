/** The commit: manifests for ranges of batches, conflict checks, and the pointer update. */
@NullMarked
package dev.stagewrite.core.commit;

import org.jspecify.annotations.NullMarked;
