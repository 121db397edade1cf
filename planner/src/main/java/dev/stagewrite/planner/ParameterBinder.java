package dev.stagewrite.planner;

import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.sql.statement.Parameters;
import java.util.Map;
import java.util.stream.Stream;

/** Replaces each {@code $NAME} in the texts of a request by a string literal. */
public final class ParameterBinder {

  private ParameterBinder() {}

  /** Returns the request without parameters. One that nothing uses is invalid input. */
  public static QueryRequest bindParameters(QueryRequest request) {
    if (request.parameters().isEmpty()) {
      return request;
    }
    Parameters parameters = new Parameters(request.parameters());
    String where = request.where();
    parameters.checkUsage(
        Stream.of(Stream.of(request.sql()), request.checks().stream(), Stream.ofNullable(where))
            .flatMap(texts -> texts)
            .toList());
    return request
        .withParameters(Map.of())
        .withSql(parameters.bindText(request.sql()))
        .withChecks(request.checks().stream().map(parameters::bindText).toList())
        .withWhere(where == null ? null : parameters.bindText(where));
  }
}
