package dev.stagewrite.cluster.statement;

import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs scripts over one feed, in a namespace of their own. */
abstract class AssignmentTestBase extends StatementTestBase {
  private static final AtomicInteger NAMESPACE_COUNT = new AtomicInteger();

  final String namespace = "assignment" + NAMESPACE_COUNT.incrementAndGet();
  Map<String, List<Location>> inputs = Map.of();
  Map<String, List<String>> jsonOptions = Map.of();

  void writeFeed(String extension, String text) throws IOException {
    Path path = Files.createTempFile(directory, "feed", "." + extension);
    inputs = Map.of("feed", List.of(Location.of(Files.writeString(path, text))));
  }

  String run(String sql) {
    SqlRequest request =
        SqlRequest.of(JobOpener.generateJobId(), sql.replace("ns.", namespace + "."));
    StatementResult result =
        runScript(
            new SqlRequest(
                request.jobId(),
                request.sql(),
                inputs,
                Map.of(),
                jsonOptions,
                Map.of(),
                request.timeZone(),
                request.rowLimit()));
    return result.result() == null ? "" : formatRows(result);
  }
}
