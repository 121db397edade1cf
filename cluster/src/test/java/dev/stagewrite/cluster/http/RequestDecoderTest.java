package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestDecoderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"parameters\": {\"tariff\": 1.10}|expected a string",
        "\"mode\": \"APPEND\", \"mode\": \"OVERWRITE\"|Duplicate field",
        "\"parameters\": {\"label\": \"\\ud83d\"}|surrogate"
      })
  void refusesValueThatDecodingWouldChange(String properties, String expectedMessage) {
    String body =
        "{\"jobId\": \"job\", \"table\": \"s3://warehouse/t\", \"sql\": \"SELECT 1\", "
            + properties
            + "}";

    assertThatThrownBy(() -> RequestDecoder.decodeQuery(body.getBytes(UTF_8)))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"olderThanMillis, 0.9", "retainLast, '\"\"'", "isDryRun, '\"\"'"})
  void refusesTableOperationWithValueOfAnotherType(String name, String value) {
    byte[] body =
        "{\"table\": \"s3://warehouse/t\", \"%s\": %s}".formatted(name, value).getBytes(UTF_8);

    assertThatThrownBy(() -> RequestDecoder.decodeTableRequest(body, TableOperations.Expiry.class))
        .hasMessageContaining("Malformed");
  }
}
