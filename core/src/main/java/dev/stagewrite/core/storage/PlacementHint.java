package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The keys that a node of the bundled store holds, from a header of its last response
 * (docs/s3-api.md). Any node serves any key, so a wrong hint costs only a forwarded request. A hint
 * names no address, so it cannot direct a request to a host that is not configured.
 *
 * @param header the value that was parsed
 * @param groupCount the number of groups over which keys are hashed, or 0 if it is unknown
 */
record PlacementHint(
    String header, int groupCount, Set<Integer> heldGroups, Set<Integer> ledGroups) {
  static final String HEADER_NAME = "x-stagewrite-placement";
  static final PlacementHint ABSENT = new PlacementHint("", 0, Set.of(), Set.of());

  static final int REPLICA_COUNT = 3;

  private static final Pattern FORMAT =
      Pattern.compile("v1 groups=(\\d{1,9}) holds=([\\d,]*) leads=([\\d,]*)");
  private static final Pattern GROUP_INDEX = Pattern.compile("\\d{1,9}");

  /** The relation of an endpoint to a key. */
  enum Role {
    LEADER,
    /** The endpoint holds a replica, or has sent no hint. */
    REPLICA,
    FORWARDER
  }

  /** Parses a header. One of an unknown format gives the role {@code REPLICA} for every key. */
  static PlacementHint parseHeader(String header) {
    Matcher matcher = FORMAT.matcher(header);
    return matcher.matches()
        ? new PlacementHint(
            header,
            Integer.parseInt(matcher.group(1)),
            parseGroups(matcher.group(2)),
            parseGroups(matcher.group(3)))
        : new PlacementHint(header, 0, Set.of(), Set.of());
  }

  /**
   * Returns what the node with {@code nodeIndex} sends while every node of its store is healthy.
   */
  static PlacementHint predictHint(int nodeIndex, int nodeCount) {
    return new PlacementHint(
        "",
        nodeCount,
        IntStream.range(0, REPLICA_COUNT)
            .mapToObj(offset -> Math.floorMod(nodeIndex - offset, nodeCount))
            .collect(Collectors.toUnmodifiableSet()),
        Set.of(nodeIndex));
  }

  private static Set<Integer> parseGroups(String list) {
    return GROUP_INDEX
        .matcher(list)
        .results()
        .map(index -> Integer.valueOf(index.group()))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the non-negative hash that version 1 of the header specifies. */
  static int computeKeyHash(Location location) {
    CRC32C checksum = new CRC32C();
    checksum.update(("o/" + location.getBucket() + "/" + location.getKey()).getBytes(UTF_8));
    return (int) ((checksum.getValue() * 0x9E3779B97F4A7C15L) >>> 33);
  }

  /**
   * Returns whether a key is in the group of {@code ordinal}. Any run of ordinals covers the groups
   * evenly, and consecutive ones share no node.
   */
  boolean isBalanced(int keyHash, long ordinal) {
    if (groupCount == 0) {
      return true;
    }
    long position = (long) REPLICA_COUNT * Math.floorMod(ordinal, groupCount);
    long shift = groupCount % REPLICA_COUNT == 0 ? position / groupCount : 0;
    return keyHash % groupCount == (position + shift) % groupCount;
  }

  /** Returns whether the groups of two keys have no member in common. */
  boolean hasSeparateNodes(int firstKeyHash, int secondKeyHash) {
    if (groupCount == 0) {
      return false;
    }
    int distance = Math.floorMod(firstKeyHash - secondKeyHash, groupCount);
    return Math.min(distance, groupCount - distance) >= REPLICA_COUNT;
  }

  Role getRole(int keyHash) {
    if (groupCount == 0) {
      return Role.REPLICA;
    }
    int groupIndex = keyHash % groupCount;
    if (!heldGroups.contains(groupIndex)) {
      return Role.FORWARDER;
    }
    return ledGroups.contains(groupIndex) ? Role.LEADER : Role.REPLICA;
  }
}
