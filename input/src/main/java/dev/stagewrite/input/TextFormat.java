package dev.stagewrite.input;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the files of a text input become rows. It holds no value of those files.
 *
 * @param options the user's {@code KEY=VALUE} options
 * @param columns the columns that the files store, with the type that every value must fit
 * @param timeZone that of {@code TIMESTAMPTZ} values without an offset
 * @param dialects by URI, what the planner found beyond the head of a file. Any other file has the
 *     dialect that its head shows
 * @param textReasons by column, why a CSV column is {@code VARCHAR} although its sample has no word
 * @param canonicalPaths the folded names of the columns and fields whose inferred type must print
 *     each value unchanged, as {@code CanonicalText} defines it
 */
public record TextFormat(
    Kind kind,
    List<String> options,
    List<Column> columns,
    String timeZone,
    Map<String, Dialect> dialects,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, TextReason> textReasons,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<List<String>> canonicalPaths) {
  /** Stands for the elements of a list in {@link #canonicalPaths}. */
  public static final String ELEMENT = "[]";

  /** Accepts a record without {@code textReasons} or {@code canonicalPaths}. */
  @JsonCreator
  public TextFormat {
    textReasons = Objects.requireNonNullElse(textReasons, Map.of());
    canonicalPaths = Objects.requireNonNullElse(canonicalPaths, List.of());
  }

  /** A property of a text column that affects how its cells are read. */
  public enum TextReason {
    /** The values are times that sort as text, such as 09:05. */
    SORTABLE_TIMES,

    /** The values are placeholders, such as n/a. */
    PLACEHOLDERS,

    /** The statement only parses the values, so spaces inside quotes are no value. */
    PARSED
  }

  /** A file format, which follows from a file's name. */
  public enum Kind {
    CSV("csv|tsv"),
    JSON("jsonl|ndjson");

    private final Pattern namePattern;

    Kind(String extensions) {
      namePattern = Pattern.compile("(?is).*\\.(" + extensions + ")(\\.gz|\\.zst)?");
    }

    /** Returns empty unless {@code file} has the name of a text file. */
    public static Optional<Kind> findKind(Location file) {
      return Stream.of(values())
          .filter(kind -> kind.namePattern.matcher(file.uri()).matches())
          .findFirst();
    }
  }

  /**
   * The conventions of one CSV file.
   *
   * @param valueFormats by column, the names of the number or date formats that its values allow
   * @param hasDecimalCommas whether some column shows that the file has decimal commas
   */
  public record Dialect(
      boolean hasBackslashEscapes,
      Map<String, List<String>> valueFormats,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasDecimalCommas) {}
}
