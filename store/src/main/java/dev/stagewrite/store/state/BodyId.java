package dev.stagewrite.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.store.backend.KeyValueStore;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a value that is stored outside the log. An id is never reused within its group.
 *
 * @param nodeIndex the node that received the value
 * @param epoch that node's session
 * @param number increases within the session
 * @param checksumMask a random value that is XORed into each block checksum, so that the file of
 *     another body fails them; 0 in a store without an id, where a node of release 0.1.0 may read
 *     it
 * @param holderIndex the only node that stores the value; null if every member of the group does
 */
public record BodyId(
    int nodeIndex,
    long epoch,
    long number,
    long sizeBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int checksumMask,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer holderIndex) {
  /** Values up to this size are stored in the log and the database. */
  public static final int INLINE_LIMIT_BYTES = 64 * 1024;

  private static final Pattern NAME =
      Pattern.compile(
          "(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})(?:-([1-9]\\d{0,8})(?:-(\\d{1,9}))?)?");

  /** The exclusive upper bound of {@code checksumMask}. */
  public static final int CHECKSUM_MASK_LIMIT = 1_000_000_000;

  /** Names a replicated value. */
  public BodyId(int nodeIndex, long epoch, long number, long sizeBytes, int checksumMask) {
    this(nodeIndex, epoch, number, sizeBytes, checksumMask, null);
  }

  /** Returns whether the value has one copy, which is neither synced nor repaired. */
  public boolean hasSingleCopy() {
    return holderIndex != null;
  }

  /** Parses the result of {@link #toName}; empty for any other text. */
  public static Optional<BodyId> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new BodyId(
                Integer.parseInt(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(4)),
                matcher.group(5) == null ? 0 : Integer.parseInt(matcher.group(5)),
                matcher.group(6) == null ? null : Integer.valueOf(matcher.group(6))))
        : Optional.empty();
  }

  /** Returns the body of {@code entry}; empty if there is no entry or its value is inline. */
  public static Optional<BodyId> findBody(KeyValueStore.@Nullable Entry entry) {
    return entry == null || entry.sizeBytes() <= INLINE_LIMIT_BYTES
        ? Optional.empty()
        : Optional.of(parseName(new String(entry.locator(), UTF_8)).orElseThrow());
  }

  /** Returns the file name, which is also the locator of the entry. */
  public String toName() {
    return nodeIndex
        + "-"
        + epoch
        + "-"
        + number
        + "-"
        + sizeBytes
        + (checksumMask == 0 ? "" : "-" + checksumMask)
        + (holderIndex == null ? "" : "-" + holderIndex);
  }
}
