package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The table, view or macro that a statement changes. It is read from the leading tokens, without an
 * engine.
 *
 * @param isConditional whether the statement has IF EXISTS or IF NOT EXISTS for its target
 */
public record StatementTarget(
    ObjectKind kind, QualifiedName name, boolean isDrop, boolean isConditional) {

  /** Returns empty for a statement that changes nothing, or whose leading tokens are invalid. */
  public static Optional<StatementTarget> findInStatement(String sql) {
    try {
      return Optional.of(readTarget(new TokenReader(sql)));
    } catch (StagewriteException e) {
      // StatementParser reports a syntax error when the statement runs.
      return Optional.empty();
    }
  }

  private static StatementTarget readTarget(TokenReader reader) {
    reader.readWithClause();
    if (skipAnyPhrase(
        reader,
        "INSERT INTO",
        "MERGE INTO",
        "UPDATE",
        "DELETE FROM",
        "TRUNCATE TABLE",
        "TRUNCATE",
        "COMMENT ON TABLE")) {
      return ofTable(reader.readQualifiedName());
    }
    if (reader.skipPhrase("COMMENT ON COLUMN")) {
      List<String> parts = reader.readQualifiedName().parts();
      if (parts.size() == 1) {
        throw reader.createFailure("TABLE.COLUMN before it");
      }
      return ofTable(new QualifiedName(parts.subList(0, parts.size() - 1)));
    }
    boolean isDrop = reader.skipPhrase("DROP");
    if (!isDrop && !skipAnyPhrase(reader, "CREATE OR REPLACE", "CREATE", "ALTER")) {
      throw reader.createFailure("a statement that writes");
    }
    ObjectKind kind = DefinitionParser.readKind(reader);
    boolean isConditional = skipAnyPhrase(reader, "IF EXISTS", "IF NOT EXISTS");
    return new StatementTarget(kind, reader.readQualifiedName(), isDrop, isConditional);
  }

  private static StatementTarget ofTable(QualifiedName name) {
    return new StatementTarget(
        ObjectKind.TABLE, name, /* isDrop= */ false, /* isConditional= */ false);
  }

  private static boolean skipAnyPhrase(TokenReader reader, String... phrases) {
    return Stream.of(phrases).anyMatch(reader::skipPhrase);
  }
}
