package dev.stagewrite.cluster.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.coordinator.ClusterStatus;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import io.vertx.ext.web.RoutingContext;
import java.util.regex.Pattern;

/** Removes a job's SQL from the responses to callers who may not write its table. */
final class SqlRedactor {
  /** A message from the start of DuckDB's excerpt of a query, of a check or of a row condition. */
  private static final Pattern QUOTED_SQL =
      Pattern.compile(
          "((\\n\\nLINE \\d+| Check): |(?<=Cannot run the check|The condition|does not satisfy --where) ).*",
          Pattern.DOTALL);

  private SqlRedactor() {}

  /** Empties the {@code sql} of a profile, and shortens the message of every {@code failure}. */
  static Object redactResponse(RoutingContext context, Object response) {
    Caller caller = Authenticator.getCaller(context);
    if (caller.kind() == Caller.Kind.ADMINISTRATOR) {
      return response;
    }
    JsonNode document = Json.MAPPER.valueToTree(response);
    if (response instanceof ClusterStatus) {
      document.path("jobs").forEach(job -> redactJob(caller, job, job.path("progress")));
    } else if (response instanceof JobProfile || response instanceof JobProgress) {
      redactJob(caller, document, document);
    }
    return document;
  }

  private static void redactJob(Caller caller, JsonNode job, JsonNode progress) {
    UserRights rights = caller.rights();
    if (rights != null && rights.canWrite(new Location(progress.at("/key/table").asText()))) {
      return;
    }
    if (job.has("sql")) {
      ((ObjectNode) job).put("sql", "").put("isSqlHidden", true);
    }
    for (JsonNode failure : job.findValues("failure")) {
      if (failure instanceof ObjectNode object) {
        // A message can quote the values of an input that a named user may not read.
        object.put(
            "message",
            rights != null
                ? "Only users who may write the table see the cause"
                : QUOTED_SQL.matcher(object.path("message").asText()).replaceFirst(""));
      }
    }
  }
}
