package dev.stagewrite.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TextRendererTest {
  @Test
  void drawsEachStageOnceBelowItsConsumer() throws IOException {
    JsonNode document =
        Json.MAPPER.readTree(
            """
        {"stages": [
          {"description": "scan e", "sink": "exchange", "batchCount": 3, "estimatedInputBytes": 900},
          {"description": "inner join", "sink": "table",
           "sources": [{"stage": 0, "mode": "SPLIT"}, {"stage": 0, "mode": "WHOLE"}]}]}""");
    assertThat(TextRenderer.renderDocument(document))
        .isEqualTo(
            """
        stages:
          table <- stage 1: inner join (batches not decided; about 0 B in, 0 B out)
            split <- stage 0: scan e (batches 0-2; about 900 B in, 0 B out)
            whole <- stage 0 (above)
        """);
  }

  @Test
  void rendersListOfObjectsAsAlignedTable() throws IOException {
    JsonNode document =
        Json.MAPPER.readTree(
            "{\"count\": 2, \"tags\": [], \"rows\": [{\"id\": 1}, {\"id\": 100, \"note\": \"a\\nb\"}]}");
    assertThat(TextRenderer.renderDocument(document))
        .isEqualTo("count: 2\ntags: none\nrows:\n  id   note\n  1\n  100  a\\x0ab\n");
  }
}
