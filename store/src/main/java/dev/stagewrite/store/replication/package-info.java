/** Implements the key-value interface by routing each request to the leader of its group. */
@NullMarked
package dev.stagewrite.store.replication;

import org.jspecify.annotations.NullMarked;
