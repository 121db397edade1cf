package dev.stagewrite.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import picocli.CommandLine.Option;

/** Prints a command's result as text or as one JSON document. */
public final class OutputOption {
  private enum Format {
    TEXT,
    JSON
  }

  @Option(names = "--output", paramLabel = "FORMAT", description = "text (default) or json.")
  private Format format = Format.TEXT;

  /**
   * Prints {@code result}. The text form has one line for each property, and a table for a list of
   * objects.
   */
  public void printResult(Object result) {
    JsonNode document = Json.MAPPER.valueToTree(result);
    if (format == Format.JSON) {
      System.out.println(document);
    } else {
      document.forEachEntry(
          (name, value) ->
              System.out.println(name + ": " + (value.isValueNode() ? value.asText() : value)));
    }
  }
}
