package dev.stagewrite.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import picocli.CommandLine.Option;

/**
 * Prints a command's result as text or as one JSON document. Both forms come from the same value.
 */
public final class OutputOption {
  private enum Format {
    TEXT,
    JSON
  }

  @Option(names = "--output", paramLabel = "FORMAT", description = "text (default) or json.")
  private Format format = Format.TEXT;

  public boolean isJson() {
    return format == Format.JSON;
  }

  /** Prints {@code result}, which must serialize to a JSON object, on standard output. */
  public void printResult(Object result) {
    JsonNode document = Json.MAPPER.valueToTree(result);
    printText(isJson() ? document + "\n" : TextRenderer.renderDocument(document), document);
  }

  /** Prints {@code text}, which is a form of {@code document}. */
  static void printText(String text, JsonNode document) {
    // UTF-8 whatever the locale is, because the JSON form is read by programs.
    System.out.writeBytes(text.getBytes(UTF_8));
    if (System.out.checkError()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The command has run, but its result could not be written to standard output, whose disk is full or whose reader has exited%s",
          document.has("jobId")
              ? ". Repeat it only with --job-id " + document.path("jobId").asText()
              : "");
    }
  }
}
