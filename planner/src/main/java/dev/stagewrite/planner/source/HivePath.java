package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.type.SqlTypes;
import java.net.URLDecoder;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the {@code name=value} directories of a path. */
final class HivePath {
  private static final String NULL_VALUE = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern LITERAL_PERCENT_PATTERN = Pattern.compile("%(?![0-9A-Fa-f]{2})");

  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private HivePath() {}

  /** Returns the values by column name, outermost first. */
  static Map<String, @Nullable String> parseValues(Location file) {
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    String[] segments = file.uri().split("/", -1);
    for (int index = 0; index < segments.length - 1; index++) {
      int separator = segments[index].indexOf('=');
      if (separator > 0) {
        String value = segments[index].substring(separator + 1);
        values.put(
            decodeText(segments[index].substring(0, separator)),
            value.equals(NULL_VALUE) ? null : decodeText(value));
      }
    }
    return values;
  }

  /**
   * Returns the folded names of the directories that partition the input of {@code file}. That
   * omits those above a plain directory that is at or above the input's location, such as {@code
   * day} for the prefix {@code exports/day=1/orders}.
   */
  static Set<String> listPartitionNames(Location file, Set<Location> inputLocations) {
    String root =
        file.listAncestors().stream()
            .filter(inputLocations::contains)
            .findFirst()
            .map(prefix -> prefix.uri() + "/")
            .orElse(file.uri());
    int rootDepth = root.split("/", -1).length - 1;
    String[] segments = file.uri().split("/", -1);
    Set<String> names = new HashSet<>();
    for (int index = segments.length - 2; index >= 0; index--) {
      int separator = segments[index].indexOf('=');
      if (separator > 0) {
        names.add(SqlTypes.foldName(decodeText(segments[index].substring(0, separator))));
      } else if (index < rootDepth) {
        break;
      }
    }
    return names;
  }

  /**
   * Hive escapes with percent signs, and a plus sign is itself. Escapes that are not UTF-8 stay,
   * because replacing them would merge different values.
   */
  private static String decodeText(String text) {
    String decoded =
        URLDecoder.decode(
            LITERAL_PERCENT_PATTERN.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    return decoded.indexOf(REPLACEMENT_CHARACTER) < 0 ? decoded : text;
  }
}
