package dev.stagewrite.store.peer;

/** A node's two peer ports. Separate threads serve them, so that load cannot delay heartbeats. */
public enum PeerPort {
  RAFT(0),
  DATA(1);

  private final int offset;

  PeerPort(int offset) {
    this.offset = offset;
  }

  int getNumber(Topology topology, int nodeIndex) {
    return topology.peers().get(nodeIndex).port() + offset;
  }
}
