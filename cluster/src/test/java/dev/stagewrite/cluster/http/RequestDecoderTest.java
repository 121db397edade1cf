package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.statement.SqlRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestDecoderTest {
  /** A coordinator refuses a property that it does not know. */
  @Test
  void commandLineSendsOnlyTheSqlPropertiesOfRelease040() {
    SqlSubmission submission = SqlSubmission.of(SqlRequest.of("job", "SELECT 1"));

    assertThat(Json.MAPPER.valueToTree(submission).fieldNames())
        .toIterable()
        .isSubsetOf("script", "statementNumber", "shouldRestart", "priority", "incremental");
    assertThat(RequestDecoder.decodeSqlSubmission(Json.encodeValue(submission)))
        .isEqualTo(submission);
  }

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
