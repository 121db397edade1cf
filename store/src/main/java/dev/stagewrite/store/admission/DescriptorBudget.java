package dev.stagewrite.store.admission;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Divides the process's limit on open files, so that no load can take the descriptors of the logs,
 * the databases and the Raft connections (journal/store-overload.md).
 */
public enum DescriptorBudget {
  CLIENT_CONNECTIONS(10, 1),
  INCOMING_PEER_CONNECTIONS(10, 1),
  IDLE_OUTGOING_CONNECTIONS(3, 1),
  /** Each has two files, or two segments that it requests from up to three replicas. */
  CLIENT_DOWNLOADS(1, 6),
  /** Each has two files and two connections, or three connections. */
  CLIENT_UPLOADS(1, 4),
  PEER_DOWNLOADS(1, 1),
  PEER_UPLOADS(2, 2),
  /** A listing has one for each group. */
  LISTING_CALLS(2, 1),
  /** These have only their client's connection. */
  SMALL_REQUESTS(4, 0),
  CONTROL_WRITES(1, 0);

  /** For the JVM, its jars, the replicas and their Raft connections. */
  private static final int RESERVED_COUNT = 384;

  /** More connections than this limit allows would only take memory. */
  private static final int MAXIMUM_PROCESS_LIMIT = 65_536;

  private static final int MINIMUM_SHARE = 4;
  private static final int SHARE = computeShare(readProcessLimit());
  private final int shareCount;
  private final int descriptorsPerItem;

  DescriptorBudget(int shareCount, int descriptorsPerItem) {
    this.shareCount = shareCount;
    this.descriptorsPerItem = descriptorsPerItem;
  }

  /** Returns how many of these connections or requests the node may have at once. */
  public int getLimit() {
    return shareCount * SHARE;
  }

  private static long readProcessLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.min(MAXIMUM_PROCESS_LIMIT, system.getMaxFileDescriptorCount())
        : MAXIMUM_PROCESS_LIMIT;
  }

  private static int computeShare(long processLimit) {
    int descriptorsPerShare = 0;
    for (DescriptorBudget budget : values()) {
      descriptorsPerShare += budget.shareCount * budget.descriptorsPerItem;
    }
    return (int) Math.max(MINIMUM_SHARE, (processLimit - RESERVED_COUNT) / descriptorsPerShare);
  }
}
