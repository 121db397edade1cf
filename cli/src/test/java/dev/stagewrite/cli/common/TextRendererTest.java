package dev.stagewrite.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class TextRendererTest {
  @Test
  void rendersListOfObjectsAsAlignedTable() throws IOException {
    JsonNode document =
        Json.MAPPER.readTree(
            "{\"count\": 2, \"tags\": [], \"rows\": [{\"id\": 1}, {\"id\": 100, \"note\": \"a\\nb\"}]}");
    assertThat(TextRenderer.renderDocument(document))
        .isEqualTo("count: 2\ntags: none\nrows:\n  id   note\n  1\n  100  a\\x0ab\n");
  }
}
