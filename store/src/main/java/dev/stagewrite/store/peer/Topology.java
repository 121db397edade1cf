package dev.stagewrite.store.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.net.HostAndPort;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Assigns keys to groups and groups to nodes. There are as many groups as nodes, and group g has
 * its replicas on nodes g, g + 1 and g + 2 (modulo the node count). The assignment is part of the
 * stored format.
 *
 * @param peers every node's peer address; empty for a single node
 * @param nodeIndex the index of this node in {@code peers}
 */
public record Topology(List<HostAndPort> peers, int nodeIndex) {
  private static final int NODES_PER_POLL_DELAY = 8;

  /** A store of one node, which opens no peer port. */
  public static final Topology SINGLE_NODE = new Topology(List.of(), 0);

  private static final int REPLICA_COUNT = 3;

  public Topology {
    peers = List.copyOf(peers);
    if (peers.size() == 2) {
      throw new IllegalArgumentException("--peers lists 2 nodes; a store has 1 node or at least 3");
    }
    int nodeCount = Math.max(1, peers.size());
    if (nodeIndex < 0 || nodeIndex >= nodeCount) {
      throw new IllegalArgumentException(
          "--node-index " + nodeIndex + " is not between 0 and " + (nodeCount - 1));
    }
    Set<String> addresses = new HashSet<>();
    for (HostAndPort peer : peers) {
      if (!addresses.add(peer.host() + ":" + peer.port())
          || !addresses.add(peer.host() + ":" + (peer.port() + 1))) {
        throw new IllegalArgumentException(
            "--peers entry "
                + peer
                + " overlaps another entry; a node uses its port and the next one");
      }
    }
  }

  /** Parses {@code host:port} addresses. */
  public static Topology parseAddresses(List<String> addresses, int nodeIndex) {
    return new Topology(addresses.stream().map(Topology::parseAddress).toList(), nodeIndex);
  }

  private static HostAndPort parseAddress(String address) {
    HostAndPort parsed = HostAndPort.parseAuthority(address, -1);
    if (parsed == null || parsed.host().isEmpty() || parsed.port() < 1 || parsed.port() > 65534) {
      throw new IllegalArgumentException(
          "--peers entry '" + address + "' is not host:port with a port between 1 and 65534");
    }
    return parsed;
  }

  /** Returns the number of nodes, which is also the number of groups. */
  public int getNodeCount() {
    return Math.max(1, peers.size());
  }

  public int getGroupIndex(String key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    // CRC is linear; the multiplication spreads keys that differ in a few digits.
    return (int) (((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 33) % getNodeCount());
  }

  /** Returns the indexes of the nodes that hold a group; the first is its preferred leader. */
  public List<Integer> getMembers(int groupIndex) {
    return IntStream.range(0, Math.min(REPLICA_COUNT, getNodeCount()))
        .mapToObj(offset -> (groupIndex + offset) % getNodeCount())
        .toList();
  }

  /** Returns the members of a group other than this node. */
  public List<Integer> getOtherMembers(int groupIndex) {
    return getMembers(groupIndex).stream().filter(member -> member != nodeIndex).toList();
  }

  /** Returns the groups of which this node is a member. */
  public List<Integer> getLocalGroups() {
    return IntStream.range(0, getNodeCount())
        .filter(group -> getMembers(group).contains(nodeIndex))
        .boxed()
        .toList();
  }

  /**
   * Returns the factor of the delay between messages that every node sends to one node, which keeps
   * their total rate independent of the node count.
   */
  public int getPollDelayFactor() {
    return 1 + (getNodeCount() - 1) / NODES_PER_POLL_DELAY;
  }
}
