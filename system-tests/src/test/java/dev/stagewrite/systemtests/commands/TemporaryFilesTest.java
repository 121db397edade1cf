package dev.stagewrite.systemtests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.systemtests.commands.Installation.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that is killed, or that fails at its start, leaves no temporary file behind. */
class TemporaryFilesTest {
  /** Without the launcher's cache, each native library is unpacked from its jar. */
  private static final String JAVA = "\"$JAVA_HOME/bin/java\" -cp 'lib/*' dev.stagewrite.cli.Main";

  @TempDir private Path directory;
  @TempDir private Path temporaryDirectory;
  private Installation installation;

  @BeforeEach
  void unpackArchive() throws Exception {
    installation = new Installation(directory);
  }

  @Test
  void leavesNoFileAfterEveryNodeIsKilled() throws Exception {
    Path input = Files.createDirectory(directory.resolve("input"));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (String name : List.of("1.parquet", "2.parquet")) {
        statement.execute(
            "COPY (FROM range(100) t(id)) TO %s (COMPRESSION snappy)"
                .formatted(Sql.quoteLiteral(input.resolve(name))));
      }
    }
    runShell(JAVA + " cluster start --directory cluster --stores 1 --coordinators 1 --workers 1")
        .parseJson();
    try (LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"))) {
      runShell(
              "source cluster/cluster.env && "
                  + JAVA
                  + " run --sql 'FROM t' --input t=input --batch-size 0 --table s3://warehouse/t")
          .parseJson();
      cluster.getNodes().forEach(node -> node.findProcess().orElseThrow().destroyForcibly());
    }
    // The next process deletes the scratch space of a killed one.
    assertThat(temporaryDirectory.toFile().list())
        .filteredOn(name -> !name.startsWith("stagewrite-scratch-"))
        .isEmpty();
  }

  @Test
  void leavesNoFileAfterAnExitWhileDuckDbIsUnpacked() throws Exception {
    assertThat(runShell(JAVA + " verify --table invalid://table").exitCode()).isEqualTo(2);
    assertThat(temporaryDirectory).isEmptyDirectory();
  }

  private Outcome runShell(String command) throws Exception {
    return installation.runProgram(
        List.of(
            "env",
            "JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=" + temporaryDirectory,
            "bash",
            "-c",
            command + " --output json"));
  }
}
