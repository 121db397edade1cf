/** Cleanup, expiry, rollback and tags. */
@NullMarked
package dev.stagewrite.core.maintenance;

import org.jspecify.annotations.NullMarked;
