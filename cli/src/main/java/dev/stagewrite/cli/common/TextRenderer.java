package dev.stagewrite.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Renders a JSON object for a terminal: one line for each property, and a table for each list of
 * objects.
 */
final class TextRenderer {
  private static final String INDENT = "  ";

  private TextRenderer() {}

  static String renderDocument(JsonNode document) {
    StringBuilder text = new StringBuilder();
    appendProperties(text, document, "");
    return text.toString();
  }

  private static void appendProperties(StringBuilder text, JsonNode object, String indent) {
    object.forEachEntry(
        (name, value) -> {
          text.append(indent).append(escapeControls(name)).append(':');
          if (value.isObject()) {
            appendProperties(text.append('\n'), value, indent + INDENT);
          } else if (name.equals("stages") && value.path(0).has("sink")) {
            text.append('\n');
            StageGraphRenderer.renderStages(value)
                .forEach(
                    line ->
                        text.append(indent)
                            .append(INDENT)
                            .append(escapeControls(line))
                            .append('\n'));
          } else if (value.isArray() && value.path(0).isObject()) {
            appendTable(text.append('\n'), value, indent + INDENT);
          } else {
            text.append(' ').append(renderValue(value)).append('\n');
          }
        });
  }

  private static void appendTable(StringBuilder text, JsonNode objects, String indent) {
    List<String> names =
        objects
            .valueStream()
            .flatMap(JsonNode::propertyStream)
            .map(Map.Entry::getKey)
            .distinct()
            .toList();
    List<List<String>> rows = new ArrayList<>();
    rows.add(names.stream().map(TextRenderer::escapeControls).toList());
    objects.forEach(
        object -> rows.add(names.stream().map(name -> renderValue(object.path(name))).toList()));
    appendRows(text, rows, indent);
  }

  /** Aligns the cells of {@code rows}, the first of which has the names of the columns. */
  static String renderTable(List<List<String>> rows) {
    StringBuilder text = new StringBuilder();
    appendRows(
        text,
        rows.stream().map(row -> row.stream().map(TextRenderer::escapeControls).toList()).toList(),
        "");
    return text.toString();
  }

  private static void appendRows(StringBuilder text, List<List<String>> rows, String indent) {
    int[] widths =
        IntStream.range(0, rows.get(0).size())
            .map(
                index -> rows.stream().mapToInt(row -> row.get(index).length()).max().orElseThrow())
            .toArray();
    for (List<String> row : rows) {
      String line =
          IntStream.range(0, widths.length)
              .mapToObj(
                  index -> row.get(index) + " ".repeat(widths[index] - row.get(index).length()))
              .collect(Collectors.joining(INDENT));
      text.append(indent).append(line.stripTrailing()).append('\n');
    }
  }

  private static String renderValue(JsonNode value) {
    if (value.isArray() && value.valueStream().allMatch(JsonNode::isValueNode)) {
      return value.isEmpty()
          ? "none"
          : value.valueStream().map(TextRenderer::renderValue).collect(Collectors.joining(", "));
    }
    return escapeControls(value.isContainerNode() ? value.toString() : value.asText());
  }

  /** Keeps stored text from moving the cursor or breaking a row. */
  private static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder();
    text.codePoints()
        .forEach(
            code ->
                escaped.append(
                    Character.isISOControl(code)
                        ? String.format("\\x%02x", code)
                        : Character.toString(code)));
    return escaped.toString();
  }
}
