package dev.stagewrite.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/**
 * What the driver sends as the text of a statement. docs/sql-clients.md has its form.
 *
 * @param scriptId names the job of a write, so that an error can name it
 * @param isCommit whether a write commits the job that an earlier envelope has staged
 * @param parameterRows the {@link Literals} of each execution; none if it is only described
 */
record Envelope(String scriptId, boolean isCommit, String sql, List<List<String>> parameterRows) {
  static Envelope of(String sql, List<List<String>> parameterRows) {
    return new Envelope("jdbc-" + UUID.randomUUID(), /* isCommit= */ false, sql, parameterRows);
  }

  Envelope toCommit(List<List<String>> stagedRows) {
    return new Envelope(scriptId, /* isCommit= */ true, sql, stagedRows);
  }

  String encodeText() throws SQLException {
    StringJoiner lines =
        new StringJoiner("\n")
            .add(scriptId)
            .add(isCommit ? "commit" : "stage")
            .add(encodeField(sql));
    for (List<String> row : parameterRows) {
      StringJoiner fields = new StringJoiner(",");
      for (String literal : row) {
        fields.add(encodeField(literal));
      }
      lines.add(fields.toString());
    }
    return lines.toString();
  }

  private static String encodeField(String text) throws SQLException {
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new SQLDataException("The SQL or a parameter has half of a surrogate pair");
    }
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }
}
