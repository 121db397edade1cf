package dev.stagewrite.core.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How busy a node of the bundled store was, from a header of its last response (docs/s3-api.md).
 *
 * @param writeCount the bodies that it was receiving
 * @param freeBytes the free space of its disk
 */
record NodeLoad(int writeCount, long freeBytes, long receivedAtNanos) {
  static final String HEADER_NAME = "x-stagewrite-load";
  private static final Pattern FORMAT = Pattern.compile("v1 writes=(\\d{1,6}) free=(\\d{1,18})");

  /** Returns null for a header of an unknown format. */
  static @Nullable NodeLoad parseHeader(String header, long nowNanos) {
    Matcher matcher = FORMAT.matcher(header);
    return matcher.matches()
        ? new NodeLoad(
            Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)), nowNanos)
        : null;
  }
}
