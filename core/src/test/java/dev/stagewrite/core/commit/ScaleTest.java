package dev.stagewrite.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commit's memory and request count do not grow with files, columns or history. */
class ScaleTest {
  private static final int FILE_COUNT = 250_000;
  private static final int COLUMN_COUNT = 50;

  @Test
  void commitsManyWideFilesInSmallHeap(@TempDir Path directory) throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ScaleTest.class.getName(),
                directory.resolve("table").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    assertThat(process.waitFor()).as(() -> readLog(log)).isZero();
    Table table =
        Table.at(Environment.of(new LocalObjectStore()), Location.of(directory.resolve("table")));
    TableHead head = table.loadHead();
    assertThat(
            SnapshotFiles.readManifestList(table.getStore(), head.metadata().currentSnapshot())
                .stream()
                .mapToLong(ManifestDescriptor::addedFileCount)
                .sum())
        .isEqualTo(FILE_COUNT);
    assertThat(
            table
                .getStore()
                .readObject(table.getLayout().getMetadataFile(head.pointerValue()))
                .length)
        .isLessThan(10_000);
  }

  @Test
  void sendsSameRequestsAndNoDeleteOverThousandsOfVersions() {
    TestTable fixture = new TestTable();
    Set<List<InterceptingObjectStore.Operation>> requestSequences = new HashSet<>();
    fixture.commitJob("first", WriteMode.OVERWRITE, "row");
    for (int index = 1; index <= 2000; index++) {
      List<InterceptingObjectStore.Operation> requests = new ArrayList<>();
      fixture.fault =
          (operation, location, request) -> {
            requests.add(operation);
            return request.get();
          };
      fixture.commitJob("job-" + index, WriteMode.OVERWRITE, "row");
      fixture.fault = TestTable.NO_FAULT;
      requestSequences.add(requests);
      if (index % 100 == 0) {
        new VersionManager(fixture.table).expireVersions(Duration.ZERO, 2, false);
      }
    }
    assertThat(requestSequences).hasSize(1);
    assertThat(requestSequences.iterator().next())
        .doesNotContain(
            InterceptingObjectStore.Operation.DELETE, InterceptingObjectStore.Operation.LIST);
  }

  /**
   * Commits a job of wide files to the local table {@code arguments[0]}. The data files only exist
   * for HEAD requests.
   */
  public static void main(String[] arguments) {
    ObjectStore localStore = new LocalObjectStore();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            return request.apply(localStore);
          }

          @Override
          public Optional<ObjectInfo> headObject(Location location) {
            return Optional.of(new ObjectInfo(location, 1, "etag"));
          }
        };
    Table table = Table.at(Environment.of(store), Location.parse(arguments[0]));
    Schema schema =
        new Schema(
            IntStream.rangeClosed(1, COLUMN_COUNT)
                .mapToObj(
                    id -> Types.NestedField.optional(id, "column_" + id, Types.LongType.get()))
                .toList());
    Job job =
        new JobOpener(table)
            .openJob(
                "wide",
                Map.of(),
                head ->
                    JobDefinition.of(
                        WriteMode.OVERWRITE,
                        SchemaAssigner.assignDefinition(
                            schema, List.of(), WriteMode.OVERWRITE, head),
                        FILE_COUNT))
            .job();
    Committer committer = new Committer(job);
    for (int index = 0; index < FILE_COUNT; index++) {
      ByteBuffer bound = Conversions.toByteBuffer(Types.LongType.get(), (long) index);
      List<FileMetrics.Column> columns =
          IntStream.rangeClosed(1, COLUMN_COUNT)
              .mapToObj(id -> new FileMetrics.Column(id, 1000L, 1000L, 0L, null, bound, bound))
              .toList();
      StagedFile file =
          new StagedFile(
              job.getStageLayout(0).getFile(index, "attempt", 0),
              1,
              0,
              new FileMetrics(1000, List.of(), columns, List.of()));
      committer.addFragment(
          new Fragment(index, job.getGeneration(0), null, "attempt", List.of(file), null));
    }
    committer.commitJob();
  }

  private static String readLog(Path log) {
    try {
      return Files.readString(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
