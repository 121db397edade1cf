package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.testing.Fuzzer;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputFuzzTest extends InputTestBase {
  private PinnedInput pinContent(String name, byte[] content, InputFilter... filters) {
    try {
      fixture.writeFile(name, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fixture.openInput(name).pinInput(List.of(filters));
  }

  @Test
  void readsOrRefusesDamagedParquet() throws IOException {
    byte[] sample =
        Files.readAllBytes(
            fixture.writeParquet(
                "sample.parquet",
                "SELECT range AS id, 'x' AS name, [{'price': 1.5}] AS items, DATE '2027-01-01' AS day FROM range(3)"));
    int caseCount = Integer.getInteger("stagewrite.cases", 600);
    assertThat(
            Fuzzer.fuzzBytes(
                sample,
                caseCount,
                content ->
                    fixture.readRows(
                        pinContent(
                            "damaged.parquet",
                            content,
                            InputFixture.createFilter("id", "GE", "1")))))
        .isBetween(1, caseCount - 1);
  }

  @Test
  void readsOrRefusesDamagedCsv() {
    int caseCount = Integer.getInteger("stagewrite.cases", 400) / 10;
    assertThat(
            Fuzzer.fuzzText(
                List.of("name,fee\n\"a, b\",1.50\nc,2\n", "Title\nday;fee\r\n13.01.2027;1,5\r\n"),
                ",;\"\n\r\t|# 1.\0\1",
                caseCount,
                text -> pinContent("damaged.csv", text.getBytes(UTF_8))))
        .isBetween(1, caseCount - 1);
  }
}
