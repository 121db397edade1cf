package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every spelling of a prefix or a glob selects the same files. */
class LocationSpellingTest {
  private final TestTable fixture = new TestTable();

  @ParameterizedTest
  @ValueSource(strings = {"s3://feeds", "s3://feeds/", "s3://feeds//", "s3a://feeds/"})
  void parsesBucketToOneLocation(String text) {
    assertThat(Location.parse(text).uri()).isEqualTo("s3://feeds");
    assertThat(Location.parseInput(text).removeTrailingSlash().uri()).isEqualTo("s3://feeds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/", "//", "/*", "/**", "/*/", "/*/part[1-3].csv"})
  void listsEveryFileOfBucket(String suffix) {
    writeFiles("dhl/part1.csv", "fedex/part2.csv", "ups/part3.csv");

    assertThat(listNames("s3://feeds" + suffix))
        .containsExactly("part1.csv", "part2.csv", "part3.csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"!", "^"})
  void negatesCharacterSet(String negation) {
    writeFiles("a/part1.csv", "a/part2.csv");

    assertThat(listNames("s3://feeds/a/part[" + negation + "1].csv")).containsExactly("part2.csv");
  }

  @Test
  void findsCopyWithUppercaseExtension() {
    writeFiles("a/FEED.CSV", "a/FEED.CSV.gz", "b/FEED.CSV.GZ", "b/FEED.CSV.ZST");

    assertThat(listInput("s3://feeds/a").problems()).hasSize(1);
    assertThat(listInput("s3://feeds/b").problems()).hasSize(1);
  }

  @Test
  void comparesDirectoriesBelowPrefixOfGlob() {
    assertThat(
            HivePath.listPartitionNames(
                Location.parse("s3://feeds/day=1/dhl/a.csv"),
                InputGlob.listRoots(List.of(Location.parse("s3://feeds/day=*/dhl/*.csv")))))
        .containsExactly("day");
  }

  @Test
  void refusesOnlyBrokenLinksThatGlobCouldMatch(@TempDir Path directory) throws IOException {
    Files.writeString(Files.createDirectory(directory.resolve("day1")).resolve("a.csv"), "1");
    Files.createSymbolicLink(directory.resolve("archive"), directory.resolve("missing"));
    Environment environment = Environment.of(new LocalObjectStore());
    InputGlob glob =
        InputGlob.parseGlob("feed", Location.of(directory).resolve("day*/*.csv")).orElseThrow();

    assertThat(InputListing.listFiles(environment, "feed", glob.getPrefix(), glob).files())
        .hasSize(1);
    Files.createSymbolicLink(directory.resolve("day2"), directory.resolve("missing"));
    assertThatThrownBy(() -> InputListing.listFiles(environment, "feed", glob.getPrefix(), glob))
        .hasMessageContaining("day2, whose target");
  }

  private void writeFiles(String... keys) {
    for (String key : keys) {
      fixture.table.writeFile(Location.of("feeds", key), new byte[1]);
    }
  }

  private FileListing listInput(String text) {
    return new InputLocator(fixture.table.getEnvironment())
        .locateInput("feed", List.of(Location.parseInput(text)))
        .listing();
  }

  private List<String> listNames(String text) {
    return listInput(text).files().stream().map(file -> file.location().getName()).toList();
  }
}
