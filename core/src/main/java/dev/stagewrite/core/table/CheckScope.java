package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a check can read, in any letter case. A name has one meaning, or it is refused.
 *
 * @param tableNames the names of the whole version
 * @param inputNames the names of the job's inputs
 * @param user the named user who stored the check, if one did
 */
public record CheckScope(List<String> tableNames, List<String> inputNames, @Nullable String user) {
  /** The rows that a name stands for. */
  public enum Meaning {
    RESULT("the job's result (write job_result)"),
    VERSION("the whole table after the commit (write job_version)"),
    BASE("the table before the commit (write job_base)"),
    INPUT("an input (give it another name)");

    private final String description;

    Meaning(String description) {
      this.description = description;
    }
  }

  /** Returns the scope of a check that a job of {@code tableName} states. */
  public static CheckScope of(String tableName, Collection<String> inputNames) {
    return new CheckScope(List.of(tableName), inputNames.stream().sorted().toList(), null);
  }

  /** Returns a scope that also has the names of {@code other}. */
  public CheckScope addNames(CheckScope other) {
    return new CheckScope(
        Stream.concat(tableNames.stream(), other.tableNames.stream()).toList(),
        Stream.concat(inputNames.stream(), other.inputNames.stream()).toList(),
        user);
  }

  /**
   * Refuses the input {@code inputName} to a check that another named user than {@code jobUser} has
   * stored. The check's failure would show rows that this user may have no right to read.
   */
  public void checkInputAccess(String inputName, @Nullable String jobUser) {
    if (user != null && !user.equals(jobUser)) {
      throw StagewriteException.ofInvalidInput(
          "A check that user '%s' stored may read the input '%s' only in that user's jobs. To apply it to all writers, let an administrator remove it and store it again",
          user, inputName);
    }
  }

  /** Returns whether {@code name} has any meaning. */
  public boolean hasName(String name) {
    return Stream.of(Meaning.values()).flatMap(this::listNames).anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Returns the only meaning of {@code name}, or empty if it has none.
   *
   * @param isResultWholeVersion whether the job's result has all rows of the version
   */
  public Optional<Meaning> resolveName(String name, boolean isResultWholeVersion) {
    Set<Meaning> meanings = EnumSet.allOf(Meaning.class);
    meanings.removeIf(meaning -> listNames(meaning).noneMatch(name::equalsIgnoreCase));
    if (isResultWholeVersion && meanings.remove(Meaning.RESULT)) {
      meanings.add(Meaning.VERSION);
    }
    if (meanings.size() > 1) {
      throw StagewriteException.ofInvalidInput(
          "The name '%s' is ambiguous: it can mean %s",
          name,
          meanings.stream()
              .map(meaning -> meaning.description)
              .collect(Collectors.joining(" or ")));
    }
    return meanings.stream().findAny();
  }

  /**
   * Returns false if {@code sql} contains no name of the whole version or of the base, so that
   * another commit cannot change its result.
   */
  public boolean mayReadTable(String sql) {
    return Stream.concat(listNames(Meaning.VERSION), listNames(Meaning.BASE))
        .flatMap(name -> Stream.of(name, name.replace("\"", "\"\""), name.replace("'", "''")))
        .map(
            spelling ->
                Pattern.compile(
                    "(?<![A-Za-z0-9_])" + Pattern.quote(spelling) + "(?![A-Za-z0-9_])",
                    Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE))
        .anyMatch(pattern -> pattern.matcher(sql).find());
  }

  private Stream<String> listNames(Meaning meaning) {
    return switch (meaning) {
      case RESULT -> Stream.of("t", "job_result");
      case VERSION -> Stream.concat(tableNames.stream(), Stream.of("job_version"));
      case BASE -> Stream.of("base", "job_base");
      case INPUT -> inputNames.stream();
    };
  }
}
