package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A glob selects files with the safeguards of a prefix. */
class InputGlobTest extends TextTestBase {
  @BeforeEach
  void writeFiles() {
    List<String> paths =
        List.of("a.csv", "b+.csv", "day=1/a.csv", "day=12/deep/a.csv", "day=2/b.csv");
    paths.forEach(path -> writeFile("in/" + path, "id\n" + paths.indexOf(path)));
    writeFile("in/a.csv.done", "");
    writeFile("in/_hidden.csv", "id\n9");
  }

  private String readIds(String glob) {
    return String.join("", fixture.queryInput("in/" + glob, "SELECT id FROM t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*.csv 01",
        "?+.csv 1",
        "**/a.csv 023",
        "*/*.csv 24",
        "day=1* 23",
        "day=[!1]/* 4",
        "day=[1-2] 24",
        "{a.*v,day=2/b.csv} 04"
      })
  void selectsMatchingFilesAndDirectories(String example) {
    String[] parts = example.split(" ", -1);
    assertThat(readIds(parts[0])).isEqualTo(parts[1]);
  }

  @Test
  void prefersFileOrDirectoryWithTheLiteralName() {
    writeFile("in/[ab].csv", "id\n7");
    writeFile("in/day=[12]/a.csv", "id\n8");
    assertThat(readIds("[ab].csv") + readIds("day=[12]")).isEqualTo("78");
  }

  @Test
  void refusesNoMatchAndRepeatedFiles() {
    assertInvalid(() -> readIds("*.tsv"), "no files", "*.tsv");
    assertInvalid(() -> readIds("[9-1].csv"), "invalid glob");
    assertInvalid(() -> fixture.openInput("in/*.csv", "in/a.csv"), "twice");
  }

  @Test
  void refusesTablesAndUnfinishedWritesOnlyWhereItMatches() {
    writeFile("in/day=2/_delta_log/0.json", "{}");
    writeFile("in/day=3/_temporary/0/task_0/a.csv", "id\n9");
    writeFile("in/table/metadata/v1.metadata.json", "{}");
    writeFile("in/table/data/a.csv", "id\n9");
    assertThat(readIds("*.csv") + readIds("day=1*")).isEqualTo("0123");
    assertInvalid(() -> readIds("day=[12]/*.csv"), "_delta_log");
    assertInvalid(() -> readIds("day=[13]/*.csv"), "_temporary");
    assertInvalid(() -> readIds("t*/data/*.csv"), "v1.metadata.json");
  }

  @Test
  void refusesCompressedCopyOnlyIfBothFilesMatch() throws IOException {
    writeFile("in/a.csv.gz", compressGzip("id\n5"));
    assertThat(readIds("*.gz")).isEqualTo("5");
    assertInvalid(() -> readIds("a.{csv,csv.gz}"), "copy");
    writeFile("in/c.csv.gz", compressGzip("id\n6"));
    writeFile("in/c.csv.zst", Zstd.compress("id\n6".getBytes(UTF_8)));
    assertInvalid(() -> readIds("c.*"), "copy");
  }
}
