package dev.stagewrite.query.statement;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Parameters;
import dev.stagewrite.sql.statement.SqlLexer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A script of statements.
 *
 * @param jobId names the script. Its statement N, counted from 1, has the id {@code jobId-N}
 * @param rowLimit the most rows that a query returns
 * @see QueryRequest for the other components
 */
public record SqlRequest(
    String jobId,
    String sql,
    Map<String, List<Location>> inputs,
    Map<String, List<String>> csvOptions,
    Map<String, List<String>> jsonOptions,
    Map<String, String> parameters,
    String timeZone,
    int rowLimit) {

  /** A result is held in memory. A larger one belongs in a table. */
  public static final int MAXIMUM_ROW_LIMIT = 1_000_000;

  /** Refuses missing fields, and values that are out of range. */
  public SqlRequest {
    if (Stream.of(jobId, sql, inputs, csvOptions, jsonOptions, parameters, timeZone)
        .anyMatch(Objects::isNull)) {
      throw StagewriteException.ofInvalidInput(
          "A SQL request needs jobId and sql, and none of its properties may be null");
    }
    TableLayout.checkJobId(jobId);
    SelectStatement.checkText(sql);
    if (rowLimit < 0 || rowLimit > MAXIMUM_ROW_LIMIT) {
      throw StagewriteException.ofInvalidInput(
          "rowLimit=%d must be between 0 and %d", rowLimit, MAXIMUM_ROW_LIMIT);
    }
    inputs = new TreeMap<>(inputs);
    csvOptions = new TreeMap<>(csvOptions);
    jsonOptions = new TreeMap<>(jsonOptions);
    parameters = new TreeMap<>(parameters);
  }

  /** Returns a request with default settings. */
  public static SqlRequest of(String jobId, String sql) {
    return new SqlRequest(
        jobId,
        sql,
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        QueryRequest.DEFAULT_TIME_ZONE,
        TableQuery.DEFAULT_ROW_LIMIT);
  }

  /** Returns the statements, with their parameters bound. */
  public List<String> listStatements() {
    Parameters values = new Parameters(parameters);
    values.checkUsage(List.of(sql));
    return SqlLexer.splitScript(values.bindText(sql));
  }

  /** Returns the request of this script's statement {@code text}, whose job has the given id. */
  public SqlRequest selectStatement(String statementJobId, String text) {
    return new SqlRequest(
        statementJobId, text, inputs, csvOptions, jsonOptions, Map.of(), timeZone, rowLimit);
  }

  /** Returns the id of the first job of the statement that has {@code number}. */
  public String formatJobId(int number) {
    return jobId + "-" + number;
  }

  /** Returns a digest of all that decides what the script writes. */
  public String computeDigest() {
    return Digests.computeSha256(
        Json.encodeValue(List.of(sql, inputs, csvOptions, jsonOptions, parameters, timeZone)));
  }

  QueryRequest toQueryRequest(Location table) {
    return QueryRequest.of(jobId, table, sql, inputs)
        .withCsvOptions(csvOptions)
        .withJsonOptions(jsonOptions)
        .withTimeZone(timeZone);
  }
}
