package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that a rollback or a copy has restored. */
class RestoredTableTest extends StatementTestBase {

  @Test
  void stagedAppendConflictsWithARestoredJsonDeclaration() {
    runSql("CREATE TABLE json.t (payload JSON); CREATE OR REPLACE TABLE json.t (payload VARCHAR)");
    JobSubmission append =
        JobSubmission.of(
            QueryRequest.of(
                    "load", getTable("json/t").getLocation(), "SELECT 'x' AS payload", Map.of())
                .withMode(WriteMode.APPEND));
    cluster.runJob(append.withCommit(false), progress -> {});
    new VersionManager(getTable("json/t")).rollBack(1, null, /* isDryRun= */ false);

    assertThatThrownBy(() -> cluster.runJob(append, progress -> {}))
        .hasMessageContainingAll("'payload' is now declared JSON", "--restart");
    assertThat(selectRows("FROM json.t")).isEqualTo("[]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failbackAgreesWithAPuffinFileThatHasADeadVector(boolean isPuffinLost) throws IOException {
    String namespace = "failback_" + isPuffinLost;
    runSql(
        """
        CREATE TABLE ns.t (k INT); DROP TABLE ns.t;
        CREATE TABLE ns.t (k INT, day INT) PARTITIONED BY (day)
          WITH ('format-version' = 3, 'write.delete.mode' = 'merge-on-read');
        INSERT INTO ns.t SELECT range, 1 FROM range(3); INSERT INTO ns.t SELECT range, 2 FROM range(3);
        DELETE FROM ns.t WHERE k = 1; DELETE FROM ns.t WHERE day = 1; INSERT INTO ns.t VALUES (7, 3)"""
            .replace("ns.", namespace + "."));
    String path = namespace + "/t";
    new VersionManager(getTable(path)).expireVersions(Duration.ZERO, 1, /* isDryRun= */ false);
    TableCopier.copyTable(getTable(path), getTable(path + "_backup"));
    Path puffin;
    try (Stream<Path> files = Files.walk(getTable(path).getLayout().getDataPrefix().toPath())) {
      puffin =
          files
              .filter(file -> file.toString().endsWith(DeletionVector.FILE_SUFFIX))
              .findFirst()
              .orElseThrow();
    }
    long sizeBytes = Files.size(puffin);
    if (isPuffinLost) {
      Files.delete(puffin);
    }

    TableCopier.copyTable(getTable(path + "_backup"), getTable(path));

    verifyTable(path);
    assertThat(selectRows("SELECT sum(k)::INT FROM " + namespace + ".t")).isEqualTo("[[9]]");
    if (!isPuffinLost) {
      assertThat(puffin).hasSize(sizeBytes);
    }
  }
}
