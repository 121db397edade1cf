package dev.stagewrite.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.CommandOutput;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TableCommandsTest {
  @TempDir private Path directory;

  @Test
  void inspectsAndMaintainsLocalTable() {
    commitVersion("first", "region");
    commitVersion("second", "country");
    assertThat(
            runCommand(new TagCommand(), "--name=audit", "--version=1").get("version").intValue())
        .isEqualTo(1);
    JsonNode versions = runCommand(new HistoryCommand()).get("versions");
    assertThat(versions.findValuesAsText("jobId")).containsExactly("second", "first");
    assertThat(versions.findValuesAsText("rowCount")).containsExactly("3", "3");
    assertThat(versions.at("/1/tags/0").textValue()).isEqualTo("audit");
    assertThat(runCommand(new FilesCommand(), "--version=1").findValuesAsText("partition"))
        .containsExactly("region=eu");

    runCommand(new RollbackCommand(), "--version=1");
    assertThat(runCommand(new HistoryCommand()).findValuesAsText("status"))
        .containsExactly("ROLLED_BACK", "CURRENT");
    assertThat(runCommand(new ExpireCommand()).get("expiredVersions")).isEmpty();
    assertThat(
            runCommand(new ExpireCommand(), "--older-than=0", "--retain-last=1")
                .get("expiredVersions")
                .toString())
        .isEqualTo("[2]");
    JsonNode dryRun = runCommand(new GcCommand(), "--dry-run").get("deletedObjects");
    assertThat(runCommand(new GcCommand()).get("deletedObjects"))
        .isNotEmpty()
        .isEqualTo(dryRun)
        .allSatisfy(
            location -> assertThat(Location.parse(location.textValue()).toPath()).doesNotExist());
    assertThat(
            Location.parse(runCommand(new FilesCommand()).at("/files/0/location").textValue())
                .toPath())
        .exists();
  }

  private void commitVersion(String jobId, String column) {
    Schema schema = new Schema(Types.NestedField.optional(1, column, Types.StringType.get()));
    Job job =
        requireNonNull(
            new JobOpener(Table.at(Environment.of(new LocalObjectStore()), Location.of(directory)))
                .openJob(
                    jobId,
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            WriteMode.OVERWRITE,
                            SchemaAssigner.assignDefinition(
                                schema, List.of(column), WriteMode.OVERWRITE, head),
                            1))
                .job());
    Attempt attempt = job.startAttempt(0);
    attempt.writeFile(
        Payload.of(new byte[1]),
        new FileMetrics(3, List.of(UTF_8.encode("eu")), List.of(), List.of()));
    attempt.stageFragment();
    new Committer(job).commitJob();
  }

  private JsonNode runCommand(Object command, String... options) {
    String[] arguments =
        Stream.concat(Stream.of("--table=" + directory, "--output=JSON"), Stream.of(options))
            .toArray(String[]::new);
    return CommandOutput.captureJson(() -> new CommandLine(command).execute(arguments));
  }
}
