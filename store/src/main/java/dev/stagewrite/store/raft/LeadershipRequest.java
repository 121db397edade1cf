package dev.stagewrite.store.raft;

/** Asks the leader of a group to transfer leadership to the sender. */
record LeadershipRequest(int nodeIndex, long lastEntryIndex) {}
