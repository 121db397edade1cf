package dev.stagewrite.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailureTest {
  @Test
  void longMessageKeepsItsStartAndEnd() {
    Failure failure =
        new Failure(
            ErrorCode.DATA_ERROR,
            "Cannot cast '" + Character.toString(0x1F69A).repeat(100_000) + "' to INT32");

    assertThat(failure.message().length()).isLessThan(65_536);
    assertThat(failure.message())
        .startsWith("Cannot cast")
        .contains("characters omitted")
        .endsWith("to INT32");
    assertThat(Json.decodeValue(Json.encodeValue(failure), Failure.class)).isEqualTo(failure);
  }

  @Test
  void failureWithoutMessageKeepsItsCode() {
    Failure failure =
        Json.decodeValue(Json.encodeValue(Map.of("code", ErrorCode.DATA_ERROR)), Failure.class);

    assertThat(failure).isEqualTo(new Failure(ErrorCode.DATA_ERROR, ""));
  }

  @Test
  void messageWithALongNameAndValueIsDecoded() {
    Map<String, String> expected = Map.of("k".repeat(60_000), "v".repeat(21_000_000));

    assertThat(expected.equals(Json.decodeValue(Json.encodeValue(expected), Map.class))).isTrue();
  }
}
