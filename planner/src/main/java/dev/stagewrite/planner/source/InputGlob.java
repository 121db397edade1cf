package dev.stagewrite.planner.source;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A pattern that selects some of the files below a prefix. A matching directory includes its files.
 */
final class InputGlob {
  private static final Pattern WILDCARD_PATTERN =
      Pattern.compile("\\*\\*/|\\*+|\\?|\\[!?[^]/]+]|\\{[^{}]*}");

  /** Matches from the name of a file, or of the directory in which a writer keeps its state. */
  private static final Pattern MARKER_PATTERN =
      Pattern.compile("(?s)(?<=^|/)((\\.|_(?![^/]*=[^/]*/)|metadata/).*|[^/]*$)");

  private final Location prefix;
  private final Pattern pathPattern;

  private InputGlob(Location prefix, String regex) {
    this.prefix = prefix;
    pathPattern = Pattern.compile(regex, Pattern.DOTALL);
  }

  /** Returns empty if {@code location} has no wildcard. */
  static Optional<InputGlob> parseGlob(String inputName, Location location) {
    String uri = location.uri();
    Matcher wildcard = WILDCARD_PATTERN.matcher(uri);
    if (!wildcard.find()) {
      return Optional.empty();
    }
    int pathStart = uri.lastIndexOf('/', wildcard.start()) + 1;
    try {
      return Optional.of(
          new InputGlob(
              Location.parse(uri.substring(0, pathStart)),
              toRegex(uri.substring(pathStart)) + (uri.endsWith("/") ? ".*" : "(/.*)?")));
    } catch (PatternSyntaxException e) {
      throw StagewriteException.ofInvalidInput(
          "Input '%s' has the invalid glob %s: %s", inputName, location, e.getDescription());
    }
  }

  /** Returns {@code locations}, and the directory before the first wildcard of each glob. */
  static Set<Location> listRoots(Collection<Location> locations) {
    Set<Location> roots = new HashSet<>(locations);
    for (Location location : locations) {
      Matcher wildcard = WILDCARD_PATTERN.matcher(location.uri());
      if (wildcard.find()) {
        int pathStart = location.uri().lastIndexOf('/', wildcard.start()) + 1;
        roots.add(Location.parse(location.uri().substring(0, pathStart)));
      }
    }
    return roots;
  }

  private static String toRegex(String glob) {
    StringBuilder regex = new StringBuilder();
    Matcher wildcard = WILDCARD_PATTERN.matcher(glob);
    int end = 0;
    while (wildcard.find()) {
      regex
          .append(Pattern.quote(glob.substring(end, wildcard.start())))
          .append(translateWildcard(wildcard.group()));
      end = wildcard.end();
    }
    return regex.append(Pattern.quote(glob.substring(end))).toString();
  }

  private static String translateWildcard(String wildcard) {
    return switch (wildcard.charAt(0)) {
      case '?' -> "[^/]";
      case '[' ->
          "(?!/)["
              + wildcard.substring(1).replaceAll("[\\\\\\[&]", "\\\\$0").replaceFirst("^!", "^");
      case '{' ->
          Stream.of(wildcard.substring(1, wildcard.length() - 1).split(",", -1))
              .map(InputGlob::toRegex)
              .collect(Collectors.joining("|", "(", ")"));
      default -> wildcard.equals("*") ? "[^/]*" : wildcard.endsWith("/") ? "(.*/)?" : ".*";
    };
  }

  /** Returns the directory before the first wildcard. */
  Location getPrefix() {
    return prefix;
  }

  /** Returns whether the glob selects the file at {@code path} below the prefix. */
  boolean matchesPath(String path) {
    return pathPattern.matcher(path).matches();
  }

  /**
   * Returns whether the object at {@code path} belongs to a directory that may hold selected files.
   * It could then show that they are part of a table or of an unfinished write.
   */
  boolean mayAffectFiles(String path) {
    Matcher directory = pathPattern.matcher(MARKER_PATTERN.matcher(path).replaceFirst(""));
    return directory.matches() || directory.hitEnd();
  }
}
