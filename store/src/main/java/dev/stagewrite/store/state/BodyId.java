package dev.stagewrite.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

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
 */
public record BodyId(int nodeIndex, long epoch, long number, long sizeBytes) {
  /** Values up to this size are stored in the log and the database. */
  public static final int INLINE_LIMIT_BYTES = 64 * 1024;

  private static final Pattern NAME =
      Pattern.compile("(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-(\\d{1,18})");

  /** Parses the result of {@link #toName}; empty for any other text. */
  public static Optional<BodyId> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new BodyId(
                Integer.parseInt(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(4))))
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
    return nodeIndex + "-" + epoch + "-" + number + "-" + sizeBytes;
  }
}
