/** Cleanup, expiry, rollback and tags, and repairing, copying and dropping a table. */
@NullMarked
package dev.stagewrite.core.maintenance;

import org.jspecify.annotations.NullMarked;
