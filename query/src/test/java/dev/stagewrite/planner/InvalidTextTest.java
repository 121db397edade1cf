package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Parquet string that is not UTF-8 fails only a job that needs it as text. */
class InvalidTextTest extends QueryTestBase {
  @BeforeEach
  void addEvents() throws IOException {
    fixture.executeSql(
        "CREATE TABLE events AS FROM (VALUES (1, 'Oslo'), (2, 'Malm#'), (3, 'Aalborg')) t(id, city), range(2)");
    Location prefix = Location.parse("s3://warehouse/test/inputs/events");
    for (int index = 0; index < 2; index++) {
      Path path = directory.resolve("events.parquet");
      fixture.executeSql(
          "COPY (FROM events WHERE range = %s) TO '%s' (COMPRESSION uncompressed)"
              .formatted(index, path));
      byte[] content =
          Files.readString(path, ISO_8859_1).replace("Malm#", "Malmö").getBytes(ISO_8859_1);
      fixture
          .getStore()
          .putObject(prefix.resolve(index + ".parquet"), Payload.of(content), WriteCondition.NONE);
    }
    fixture.setInput("events", prefix);
  }

  @Test
  void failsOnlyIfTheRowPassesTheFilter() {
    fixture.runAndCompare(fixture.createRequest("FROM events WHERE id <> 2"), 1);
    fixture.runAndCompare(
        fixture.createRequest(
            "SELECT a.city, b.city AS other FROM events a JOIN events b USING (range) WHERE a.id IN (1, 3) AND b.id <> 2"),
        1);

    assertThatThrownBy(() -> fixture.runAndCompare(fixture.createRequest("FROM events"), 1))
        .hasStackTraceContaining("is not valid UTF");
  }

  @Test
  void encodeRefusesNumbers() {
    assertThatThrownBy(
            () -> fixture.openJob(fixture.createRequest("SELECT encode(id) AS bytes FROM events")))
        .hasMessageContaining("encode(INTEGER)");
  }

  @Test
  void encodeReturnsTheStoredBytes() {
    Job job =
        fixture.openJob(
            fixture.createRequest("SELECT DISTINCT encode(city) AS city FROM events WHERE id = 2"));
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), "SELECT 'Malm\\xF6'::BLOB AS city");
  }
}
