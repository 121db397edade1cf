/**
 * Runs one replica of a group on Apache Ratis, and keeps it out of elections until it has caught
 * up.
 */
@NullMarked
package dev.stagewrite.store.raft;

import org.jspecify.annotations.NullMarked;
