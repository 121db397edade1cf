package dev.stagewrite.planner.source.text;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextOptions;
import java.util.List;
import java.util.Map;

/**
 * What a sample shows about the files of a text input.
 *
 * @param columns the stored columns; one without a value has the type NULL
 * @param ambiguities by column, the message that refuses a query that reads it
 * @param traits by the folded names of a column and its fields
 * @param header the evidence that the first row is no data row
 */
public record TextSchema(
    List<Column> columns,
    Map<String, String> ambiguities,
    Map<String, TextFormat.Dialect> dialects,
    Map<String, TextFormat.TextReason> textReasons,
    Map<List<String>, Trait> traits,
    HeaderEvidence header) {
  /** Stands for the elements of a list in a key of {@link #traits}. */
  public static final String ELEMENT = TextFormat.ELEMENT;

  /** A property of the sampled values that their inferred type does not show. */
  public enum Trait {
    /** Each is an integer, a date or a decimal that its type prints with the same characters. */
    CANONICAL_TEXT,

    /** A JSON string starts like a serialized object or array. */
    SERIALIZED_JSON,

    /** The objects have the type JSON only because they have too many nested keys in total. */
    TOO_MANY_FIELDS
  }

  /** How well the files and options show that no data row was taken for a header. */
  public enum HeaderEvidence {
    /** An option states it, or the format has no header. */
    CERTAIN,

    /** The header has a word above every typed column, and there is one. */
    WORDS_ABOVE_VALUES,

    /** Only the query or the table can show it, or the option {@code header}. */
    NONE,

    /** Only the query or the table can show it. The option says nothing about a later row. */
    NONE_BELOW_TITLES
  }

  /** Reads a sample of {@code files}, and refuses them if it has a malformed or ambiguous row. */
  public static TextSchema inferSchema(
      Environment environment, TextOptions options, List<InputFile> files) {
    TextSampler sampler = new TextSampler(environment, options, files);
    return switch (options.kind()) {
      case CSV -> new CsvSchemaBuilder(options).buildSchema(sampler);
      case JSON -> JsonShape.inferSchema(options, sampler);
    };
  }
}
