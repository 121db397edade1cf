package dev.stagewrite.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.engine.Column;
import dev.stagewrite.query.inspect.QueryResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints the results of statements as text, or that of the last as JSON or CSV. */
public final class RowOutputOption {

  private enum Format {
    TEXT,
    JSON,
    CSV
  }

  @Option(
      names = "--output",
      paramLabel = "FORMAT",
      description = "text (default), or json or csv for the result of the last statement.")
  private Format format = Format.TEXT;

  public boolean isCsv() {
    return format == Format.CSV;
  }

  /** Prints a {@link QueryResult}, or another value that serializes to a JSON object. */
  public void printResult(Object result, boolean isLast) {
    JsonNode document = Json.MAPPER.valueToTree(result);
    if (format == Format.TEXT) {
      OutputOption.printText(
          result instanceof QueryResult rows
              ? formatTable(rows)
              : TextRenderer.renderDocument(document),
          document);
    } else if (isLast && format == Format.JSON) {
      OutputOption.printText(document + "\n", document);
    } else if (isLast && result instanceof QueryResult rows) {
      OutputOption.printText(formatCsv(rows), document);
    }
  }

  private static String formatTable(QueryResult result) {
    return TextRenderer.renderTable(listRows(result, value -> Objects.toString(value, "NULL")))
        + "(%d row%s%s)\n"
            .formatted(
                result.rows().size(),
                result.rows().size() == 1 ? "" : "s",
                result.isTruncated() ? "; raise --limit for more" : "");
  }

  /** NULL is an empty field, and an empty string is quoted. */
  private static String formatCsv(QueryResult result) {
    return listRows(result, value -> value == null ? "" : quoteField(value.toString())).stream()
        .map(row -> String.join(",", row) + "\n")
        .collect(Collectors.joining());
  }

  private static String quoteField(String text) {
    return text.isEmpty() || text.chars().anyMatch(character -> ",\"\r\n".indexOf(character) >= 0)
        ? '"' + text.replace("\"", "\"\"") + '"'
        : text;
  }

  /** Returns the names of the columns, and then each row. */
  private static List<List<String>> listRows(
      QueryResult result, Function<@Nullable Object, String> formatter) {
    List<String> names = result.columns().stream().map(Column::name).toList();
    return Stream.concat(
            Stream.of(names.stream().map(formatter).toList()),
            result.rows().stream()
                .map(row -> names.stream().map(name -> formatter.apply(row.get(name))).toList()))
        .toList();
  }
}
