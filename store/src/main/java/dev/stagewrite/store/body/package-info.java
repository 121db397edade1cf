/** Values too large for the log: their files, replication, reads, repair and deletion. */
@NullMarked
package dev.stagewrite.store.body;

import org.jspecify.annotations.NullMarked;
