package dev.stagewrite.core.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A range of a file in an {@link ExchangeDirectory}. The path of a request to a worker is the
 * concatenation of its ranges, each as {@code <path>,<offset>,<length>}.
 */
public record FileRange(String path, long offset, long length) {
  /** The response header that lists the indexes of the ranges that the body omits. */
  public static final String MISSING_HEADER = "Missing-Ranges";

  /** The most ranges in one request. */
  public static final int MAXIMUM_COUNT = 128;

  /** An upper bound of the length of a valid request line. */
  public static final int MAXIMUM_REQUEST_LINE_LENGTH = 128 * MAXIMUM_COUNT;

  private static final Pattern RANGE =
      Pattern.compile("\\G(/[0-9a-f]{32}/[0-9a-f]{32}),(\\d{1,18}),([1-9]\\d{0,14})");

  static String formatRequestPath(List<FileRange> ranges) {
    return ranges.stream()
        .map(range -> range.path + "," + range.offset + "," + range.length)
        .collect(Collectors.joining());
  }

  /** Returns the ranges of a request; none if {@code requestPath} is malformed or has too many. */
  public static List<FileRange> parseRequestPath(String requestPath) {
    List<FileRange> ranges = new ArrayList<>();
    Matcher matcher = RANGE.matcher(requestPath);
    int end = 0;
    while (ranges.size() < MAXIMUM_COUNT && matcher.find()) {
      ranges.add(
          new FileRange(
              matcher.group(1),
              Long.parseLong(matcher.group(2)),
              Long.parseLong(matcher.group(3))));
      end = matcher.end();
    }
    return end == requestPath.length() ? ranges : List.of();
  }
}
