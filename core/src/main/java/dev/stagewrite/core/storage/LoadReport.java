package dev.stagewrite.core.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The uploads of a node of the bundled store, from a response header (docs/s3-api.md).
 *
 * @param incomingBytes what the node has yet to receive
 * @param outgoingBytes what it has yet to forward
 * @param bytesPerSecond the recent rate of one upload, or 0 if it is unknown
 */
record LoadReport(long incomingBytes, long outgoingBytes, long bytesPerSecond) {
  static final String HEADER_NAME = "x-stagewrite-load";
  static final LoadReport ABSENT = new LoadReport(0, 0, 0);

  private static final Pattern FORMAT =
      Pattern.compile("v1 in=(\\d{1,15}) out=(\\d{1,15}) rate=(\\d{1,15})");

  static LoadReport parseHeader(String header) {
    Matcher matcher = FORMAT.matcher(header);
    return matcher.matches()
        ? new LoadReport(
            Long.parseLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)),
            Long.parseLong(matcher.group(3)))
        : ABSENT;
  }
}
