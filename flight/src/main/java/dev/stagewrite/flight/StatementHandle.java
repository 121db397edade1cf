package dev.stagewrite.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.statement.Parameters;
import dev.stagewrite.sql.statement.Placeholders;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement's text, with its values once they are bound. It carries no right, and is valid on
 * every coordinator.
 *
 * @param scriptId the id that Stagewrite's driver chose for a write; otherwise each call gets one
 * @param isCommit whether that driver commits the write, which it has staged in an earlier call
 */
record StatementHandle(
    @Nullable String scriptId, boolean isCommit, String sql, List<List<String>> parameterRows) {

  /** Parses what a client sends as a statement's text. */
  static StatementHandle parseText(ClientKind client, String text) {
    if (client != ClientKind.STAGEWRITE_JDBC) {
      return new StatementHandle(null, false, StatementExecutor.selectStatement(text), List.of());
    }
    List<String> lines = Arrays.asList(text.split("\n", -1));
    try {
      return new StatementHandle(
          lines.get(0),
          lines.get(1).equals("commit"),
          StatementExecutor.selectStatement(decodeField(lines.get(2))),
          lines.stream().skip(3).map(StatementHandle::decodeRow).toList());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw StagewriteException.ofInvalidInput(
          "A call with the header stagewrite-jdbc needs that driver's envelope: %s", e);
    }
  }

  private static List<String> decodeRow(String line) {
    return Arrays.stream(line.split(",", -1))
        .filter(field -> !field.isEmpty())
        .map(StatementHandle::decodeField)
        .map(value -> value.startsWith("'") ? Parameters.formatLiteral(value.substring(1)) : value)
        .toList();
  }

  private static String decodeField(String field) {
    return new String(Base64.getDecoder().decode(field), UTF_8);
  }

  static StatementHandle decode(ByteString bytes) {
    return Json.decodeValue(bytes.toByteArray(), StatementHandle.class);
  }

  ByteString encode() {
    return ByteString.copyFrom(Json.encodeValue(this));
  }

  /**
   * Returns a copy with {@code rows}. An update of the JDBC driver sends none, and keeps its own.
   */
  StatementHandle withParameterRows(List<List<String>> rows) {
    return scriptId == null ? new StatementHandle(null, false, sql, rows) : this;
  }

  List<String> listStatements() {
    return new Placeholders(sql)
        .bindRows(parameterRows.isEmpty() ? List.of(List.of()) : parameterRows);
  }

  /** Returns the text to describe, which has the values of the first row if any is bound. */
  String formatFirstStatement() {
    return parameterRows.isEmpty()
        ? sql
        : new Placeholders(sql).bindRows(parameterRows.subList(0, 1)).get(0);
  }
}
