package dev.stagewrite.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class QueryOptionsTest {
  private static QueryOptions parseOptions(String... arguments) {
    return CommandLine.populateCommand(
        new QueryOptions(),
        Stream.concat(Stream.of("--table", "s3://bucket/table"), Stream.of(arguments))
            .toArray(String[]::new));
  }

  @Test
  void splitsPartitionFieldsOutsideParenthesesAndQuotes() {
    assertThat(
            parseOptions(
                    "--partition-by",
                    "region, bucket(16, id),\"a,b\"",
                    "--partition-by",
                    "day(\"c),d\")")
                .getPartitionFields())
        .containsExactly("region", "bucket(16, id)", "\"a,b\"", "day(\"c),d\")");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--parameter", "--property", "--input-version"})
  void refusesTwoValuesForOneKey(String option) {
    QueryOptions options =
        parseOptions("--sql=FROM a", "--input=a=s3://bucket/a", option, "a=1", option, "a=2");
    assertThatThrownBy(options::toRequest)
        .hasMessage(option + " has two values for 'a': '1' and '2'");
  }

  @Test
  void refusesAppendWithoutJobId() {
    assertThatThrownBy(() -> parseOptions("--sql", "FROM t", "--mode", "append").toRequest())
        .hasMessageContaining("requires --job-id");
  }

  @Test
  void refusesSqlFileThatIsNotUtf8(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("query.sql"), "FROM t", StandardCharsets.UTF_16);
    assertThatThrownBy(() -> parseOptions("--sql-file", file.toString()).toRequest())
        .hasMessageContaining("is not UTF-8");
  }
}
