package dev.stagewrite.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.execution.BatchRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.store.StoreNode;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens and continues what each release wrote with src/test/fixtures/write-fixtures.sh. */
class CompatibilityTest {
  private static final Path FIXTURES_DIRECTORY =
      Path.of(System.getProperty("stagewrite.project-directory"), "system-tests/src/test/fixtures");
  private static final Location INVOICES = Location.parse("s3://warehouse/invoices");
  // Every job of the fixture adds the same rows.
  private static final long ROWS_PER_JOB = 240;
  private static final BigDecimal AMOUNT_PER_JOB = new BigDecimal("357030.00");
  @TempDir private Path directory;

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> entries = Files.list(FIXTURES_DIRECTORY)) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void readsCommitsAndCleansTable(Path release) throws IOException {
    InMemoryObjectStore store = new InMemoryObjectStore();
    for (Path file : extractArchive(release.resolve("table.zip"))) {
      store.putObject(
          Location.of("warehouse", directory.relativize(file).toString()),
          Payload.of(Files.readAllBytes(file)),
          WriteCondition.NONE);
    }
    Table table = Table.at(Environment.of(store), INVOICES);
    assertVersion(table, 2);
    assertThat(new JobInspector(table).summarizeJob("appended").version()).isEqualTo(2);

    assertThat(new Committer(Job.load(table, "staged")).commitJob().version()).isEqualTo(3);
    assertThat(new VersionManager(table).expireVersions(Duration.ZERO, 1, false).retainedVersions())
        .as("version 1 has a tag")
        .contains(1L, 3L);
    assertThat(new GarbageCollector(table).collectTable(false).deletedObjectCount()).isPositive();
    assertVersion(table, 1);
    assertVersion(table, 3);
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void opensStoreDirectoryAndFinishesJob(Path release) throws IOException, InterruptedException {
    extractArchive(release.resolve("store.zip"));
    Map<String, String> variables =
        new HashMap<>(
            Map.of(
                "AWS_ACCESS_KEY_ID",
                "test-access-key",
                "AWS_SECRET_ACCESS_KEY",
                "test-secret-key"));
    try (StoreNode node =
        new StoreNode(directory, "127.0.0.1", 0, Topology.SINGLE_NODE, variables)) {
      while (!node.getHealth().ready()) {
        Thread.sleep(10);
      }
      variables.put("STAGEWRITE_S3_ENDPOINTS", "http://127.0.0.1:" + node.getPort());
      Table table = Table.at(Environment.fromVariables(variables), INVOICES);
      assertVersion(table, 2);

      Job job = Job.load(table, "unfinished");
      assertThat(job.findFragment(0, null)).isPresent();
      try (BatchRunner runner = new BatchRunner(job, ScratchDirectory.getDefaultRoot())) {
        runner.runBatch(1, () -> {});
      }
      assertThat(new Committer(job).commitJob().version()).isEqualTo(3);
      assertVersion(table, 3);
      assertThat(
              new TableVerifier(table.getEnvironment()).verifyTable(INVOICES, 3L, true).problems())
          .isEmpty();
    }
  }

  private static void assertVersion(Table table, long version) {
    assertThat(
            new TableVerifier(table.getEnvironment())
                .verifyTable(INVOICES, version, false)
                .problems())
        .isEmpty();
    assertThat(
            new TableQuery(table.getEnvironment())
                .runQuery(
                    INVOICES, version, "SELECT count(*) AS row_count, sum(amount) AS amount FROM t")
                .rows())
        .containsExactly(
            Map.of(
                "row_count",
                version * ROWS_PER_JOB,
                "amount",
                AMOUNT_PER_JOB.multiply(BigDecimal.valueOf(version)).toString()));
  }

  /** Extracts the archive into the temporary directory, and returns its regular files. */
  private List<Path> extractArchive(Path archive) throws IOException {
    List<Path> files = new ArrayList<>();
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(zip.getInputStream(entry), path);
          files.add(path);
        }
      }
    }
    return files;
  }
}
