package dev.stagewrite.cluster.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import io.vertx.ext.web.RoutingContext;
import java.util.regex.Pattern;

/** Removes jobs' SQL from the responses to requests that have only the read token. */
final class SqlRedactor {
  /** A message from the start of DuckDB's excerpt of a query, of a check or of a row condition. */
  private static final Pattern QUOTED_SQL =
      Pattern.compile(
          "((\\n\\nLINE \\d+| Check): |(?<=Cannot run the check|The condition|does not satisfy --where) ).*",
          Pattern.DOTALL);

  private SqlRedactor() {}

  /** Empties the {@code sql} of a profile, and shortens the message of every {@code failure}. */
  static Object redactResponse(RoutingContext context, Object response) {
    if (Authenticator.hasFullToken(context)) {
      return response;
    }
    ObjectNode document = Json.MAPPER.valueToTree(response);
    if (document.has("sql")) {
      document.put("sql", "").put("isSqlHidden", true);
    }
    for (JsonNode failure : document.findValues("failure")) {
      if (failure instanceof ObjectNode object) {
        object.put("message", QUOTED_SQL.matcher(object.path("message").asText()).replaceFirst(""));
      }
    }
    return document;
  }
}
