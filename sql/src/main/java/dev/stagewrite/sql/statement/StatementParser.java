package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.guard.SimpleCaseGuard;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;

/** Parses one statement. Its leading keywords select the type, and what remains must be used. */
public final class StatementParser {

  private static final String[] CHANGE_KEYWORDS = {"UPDATE", "DELETE", "TRUNCATE", "MERGE"};
  private static final String[] QUERY_KEYWORDS = {
    "SELECT",
    "FROM",
    "VALUES",
    "TABLE",
    "(",
    "PIVOT",
    "PIVOT_WIDER",
    "UNPIVOT",
    "PIVOT_LONGER",
    "SUMMARIZE"
  };

  private StatementParser() {}

  /** Returns whether the leading keywords of {@code sql} are those of a statement that writes. */
  public static boolean isWrite(String sql) {
    TokenReader reader = new TokenReader(sql);
    try {
      reader.readWithClause();
    } catch (StagewriteException e) {
      // DuckDB's parser reports the syntax error.
      return false;
    }
    return reader.isAt(CHANGE_KEYWORDS)
        || reader.isAt("INSERT", "CREATE", "ALTER", "COMMENT", "DROP");
  }

  /** Returns the statement {@code text}. Anything but one supported statement is invalid input. */
  public static Statement parseStatement(Engine engine, String text) {
    SelectStatement.checkText(text);
    List<String> statements = SqlLexer.splitScript(text);
    if (statements.size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "The SQL has %d statements; expected one", statements.size());
    }
    String sql = statements.get(0);
    TokenReader reader = new TokenReader(sql);
    Statement statement = readStatement(engine, sql, reader);
    reader.requireEnd();
    return statement;
  }

  private static Statement readStatement(Engine engine, String sql, TokenReader reader) {
    ClauseParser parser = new ClauseParser(engine);
    DefinitionParser definitions = new DefinitionParser(parser);
    if (reader.skipPhrase("CREATE")) {
      return definitions.parseCreate(reader);
    }
    if (reader.skipPhrase("DROP")) {
      return definitions.parseDrop(reader);
    }
    if (reader.skipPhrase("ALTER")) {
      return definitions.parseAlter(reader);
    }
    if (reader.skipPhrase("COMMENT")) {
      return definitions.parseComment(reader);
    }
    if (reader.skipPhrase("SHOW")) {
      return readShow(reader);
    }
    if (reader.skipPhrase("EXPLAIN")) {
      if (reader.isAt("ANALYZE")) {
        throw reader.createFailure("a statement; stagewrite job profile shows the times of a job");
      }
      return new Statement.Explain(reader.readText());
    }
    if (reader.skipPhrase("DESCRIBE") || reader.skipPhrase("DESC")) {
      reader.skipPhrase("TABLE");
      if (reader.hasOnlyName()) {
        return new Statement.Describe(reader.readQualifiedName(), sql);
      }
      reader.readText();
      return new Statement.Select(sql);
    }
    SqlParser.checkSyntax(engine, sql);
    String withClause = reader.readWithClause();
    if (reader.isAt(QUERY_KEYWORDS)) {
      reader.readText();
      return new Statement.Select(sql);
    }
    TokenReader body = reader.readUntil("RETURNING");
    if (!reader.isAtEnd()) {
      throw StagewriteException.ofInvalidInput(
          "RETURNING is not supported; select the rows after the statement");
    }
    if (body.isAt(CHANGE_KEYWORDS)) {
      ClauseParser changeParser = new ClauseParser(engine, SimpleCaseGuard::rewriteQuery);
      return new RowChangeParser(
              changeParser, changeParser.parseQuery(withClause + " SELECT 1").ctes())
          .parseChange(body);
    }
    if (!body.skipPhrase("INSERT")) {
      throw body.createFailure(
          "SELECT, CREATE, INSERT, UPDATE, DELETE, TRUNCATE, MERGE, ALTER, COMMENT, DROP, SHOW, DESCRIBE or EXPLAIN");
    }
    return readInsert(body, withClause);
  }

  private static Statement readShow(TokenReader reader) {
    if (reader.skipPhrase("CREATE")) {
      return new Statement.ShowCreate(
          DefinitionParser.readKind(reader), reader.readQualifiedName());
    }
    if (reader.skipPhrase("SCHEMAS") || reader.skipPhrase("NAMESPACES")) {
      return new Statement.ShowNamespaces();
    }
    reader.skipPhrase("ALL");
    for (Statement.ObjectKind kind : Statement.ObjectKind.values()) {
      if (reader.skipPhrase(kind + "S")) {
        return new Statement.ShowObjects(
            kind,
            reader.skipPhrase("FROM") || reader.skipPhrase("IN")
                ? reader.readQualifiedName()
                : null);
      }
    }
    throw reader.createFailure("TABLES, VIEWS, MACROS, SCHEMAS or CREATE");
  }

  private static Statement readInsert(TokenReader reader, String withClause) {
    if (!reader.skipPhrase("INTO")) {
      throw createConflictRefusal();
    }
    QualifiedName table = reader.readQualifiedName();
    if (reader.skipPhrase("AS")) {
      reader.readName();
    }
    boolean isByName = reader.skipPhrase("BY NAME");
    boolean isByPosition = reader.skipPhrase("BY POSITION");
    String rest = reader.readText();
    TokenReader source = new TokenReader(rest);
    List<String> columns = startsWithColumnList(rest) ? source.readNameList() : List.of();
    if (source.isAt("DEFAULT")) {
      throw StagewriteException.ofInvalidInput(
          "DEFAULT VALUES is not supported; name a column, and write VALUES (DEFAULT)");
    }
    String query = source.readText();
    TokenReader clauses = new TokenReader(query);
    do {
      clauses.readUntil("ON");
      if (clauses.skipPhrase("ON CONFLICT DO") || clauses.skipPhrase("ON CONFLICT (")) {
        throw createConflictRefusal();
      }
    } while (clauses.skipPhrase("ON"));
    boolean needsSubquery = !withClause.isEmpty() && new TokenReader(query).isAt("WITH", "(");
    return new Statement.Insert(
        table,
        columns,
        isByName,
        isByPosition || needsSubquery,
        needsSubquery ? withClause + " FROM (" + query + ")" : (withClause + " " + query).strip());
  }

  /** A query in parentheses starts with a keyword and has more tokens, or with a parenthesis. */
  private static boolean startsWithColumnList(String text) {
    TokenReader reader = new TokenReader(text);
    return reader.isAt("(")
        && reader.readParentheses().readElements().stream().allMatch(TokenReader::hasOnlyName);
  }

  private static StagewriteException createConflictRefusal() {
    return StagewriteException.ofInvalidInput(
        "INSERT takes no ON CONFLICT, OR REPLACE or OR IGNORE, because a table has no unique key; use MERGE");
  }
}
