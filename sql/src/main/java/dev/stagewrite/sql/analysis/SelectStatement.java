package dev.stagewrite.sql.analysis;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.ParsedQuery;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.Parameter;
import dev.stagewrite.sql.syntax.SqlExpression.TypeName;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.Show;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One SELECT statement whose syntax stays within the sandbox. It is checked before it is bound,
 * because binding already runs table functions and folds some calls to constants.
 */
public final class SelectStatement {
  /** The maximum length of the SQL text, in UTF-16 code units. */
  public static final int MAXIMUM_LENGTH = 1_000_000;

  private final String sql;
  private final boolean hasCollation;
  private final boolean hasFramedRowNumber;
  private final @Nullable ParsedQuery parsedQuery;

  private SelectStatement(
      String sql,
      boolean hasCollation,
      boolean hasFramedRowNumber,
      @Nullable ParsedQuery parsedQuery) {
    this.sql = sql;
    this.hasCollation = hasCollation;
    this.hasFramedRowNumber = hasFramedRowNumber;
    this.parsedQuery = parsedQuery;
  }

  /** Parses and checks {@code text}. Anything but one SELECT is invalid input. */
  public static SelectStatement parse(Engine engine, String text) {
    checkText(text);
    String sql = text.startsWith("\uFEFF") ? text.substring(1) : text;
    ParsedQuery parsedQuery = SqlParser.parseStatement(engine, sql);
    List<SqlNode> nodes = parsedQuery.getQuery().listNodes();
    nodes.forEach(SelectStatement::checkNode);
    return new SelectStatement(
        removeTerminator(engine, sql) + "\n",
        nodes.stream().anyMatch(SelectStatement::isCollated),
        nodes.stream().anyMatch(SelectStatement::isFramedRowNumber),
        parsedQuery);
  }

  /**
   * Returns the text without a byte order mark or terminator. It ends in a newline, so it can be
   * put in parentheses.
   */
  public String sql() {
    return sql;
  }

  /** Returns whether the statement has a COLLATE clause. */
  public boolean hasCollation() {
    return hasCollation;
  }

  /** Returns whether the statement calls {@code row_number()} with a ROWS frame. */
  public boolean hasFramedRowNumber() {
    return hasFramedRowNumber;
  }

  private static boolean isCollated(SqlNode node) {
    return node instanceof Collate
        || (node instanceof Cast cast
            && cast.type().findNodes(TypeName.class).stream()
                .flatMap(type -> type.parameters().stream())
                .anyMatch(parameter -> parameter.alias().equals("collation")));
  }

  /**
   * Returns whether {@code node} has the form in which DuckDB prints the row numbers that it adds.
   */
  public static boolean isFramedRowNumber(SqlNode node) {
    return node instanceof Call call
        && call.hasName("row_number")
        && call.over() != null
        && call.over().end().type() == Over.BoundaryType.CURRENT_ROW_ROWS;
  }

  /** Returns this statement with the equivalent text {@code newSql}. */
  public SelectStatement withSql(String newSql) {
    return new SelectStatement(newSql, hasCollation, hasFramedRowNumber, null);
  }

  AnalysisContext toContext(Engine engine, Map<String, List<Column>> inputs) {
    return new AnalysisContext(engine, sql, inputs, parsedQuery);
  }

  /** Refuses text that is too long, or that DuckDB would read only up to a NUL character. */
  public static void checkText(String text) {
    if (text.length() > MAXIMUM_LENGTH) {
      throw StagewriteException.ofInvalidInput(
          "The SQL has %d characters; the limit is %d", text.length(), MAXIMUM_LENGTH);
    }
    if (text.indexOf('\0') >= 0) {
      throw StagewriteException.ofInvalidInput(
          "The SQL contains a NUL character; expected UTF-8 text");
    }
  }

  private static void checkNode(SqlNode node) {
    if (node instanceof Show) {
      throw StagewriteException.ofInvalidInput(
          "The SQL must be exactly one SELECT statement, but it contains DESCRIBE, SUMMARIZE or SHOW");
    } else if (node instanceof Parameter parameter) {
      throw StagewriteException.ofInvalidInput(
          "The parameter $%s has no value; pass --parameter %1$s=VALUE", parameter.name());
    }
    checkAccess(node);
  }

  /** Refuses a tree that reads files or the engine's state. Those hold the data of other users. */
  public static void checkSandbox(SqlNode tree) {
    tree.listNodes().forEach(SelectStatement::checkAccess);
  }

  private static void checkAccess(SqlNode node) {
    if (node instanceof TableFunction function) {
      FunctionRules.checkTableFunction(function.call() instanceof Call call ? call.getName() : "");
    } else if (node instanceof Call call) {
      FunctionRules.checkScalarFunction(call.getName());
    }
    // DuckDB takes an unknown table name for a path, and opens the file while it binds.
    List<String> path =
        node instanceof NamedTable table
            ? table.path()
            : node instanceof Show show ? show.path() : List.of();
    if (path.stream().anyMatch(part -> part.contains(ScratchSpace.PREFIX))) {
      throw StagewriteException.ofInvalidInput(
          "The SQL may read only its inputs, not the scratch file %s", String.join(".", path));
    }
  }

  /** Lets the parser tell the terminator from the semicolons in comments and literals. */
  public static String removeTerminator(Engine engine, String sql) {
    if (sql.indexOf(';') < 0) {
      return sql;
    }
    for (int end = sql.length(); end >= 0; end = sql.lastIndexOf(';', end - 1)) {
      if (countStatements(engine, "FROM (" + sql.substring(0, end) + "\n)") == 1
          && countStatements(engine, sql.substring(end)) == 0) {
        return sql.substring(0, end);
      }
    }
    throw StagewriteException.ofInvalidInput(
        "The SQL must be exactly one SELECT statement, with no semicolon before it");
  }

  /** Returns -1 if {@code sql} does not parse. */
  private static int countStatements(Engine engine, String sql) {
    return SqlParser.tryParseStatements(engine, sql).map(List::size).orElse(-1);
  }
}
