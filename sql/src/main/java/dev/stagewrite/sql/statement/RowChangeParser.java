package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides UPDATE, DELETE, TRUNCATE and MERGE into clauses. DuckDB has accepted their syntax. */
record RowChangeParser(ClauseParser parser, List<Cte> ctes) {

  RowChange parseChange(TokenReader reader) {
    if (reader.skipPhrase("MERGE INTO")) {
      return parseMerge(reader);
    }
    if (reader.skipPhrase("UPDATE")) {
      String target = reader.readUntil("SET").readText();
      reader.requirePhrase("SET");
      RowChange.Action action = parseAssignments(reader.readUntil("FROM", "WHERE"));
      return parseFilters(RowChange.Kind.UPDATE, target, "FROM", reader, action);
    }
    if (!reader.skipPhrase("DELETE FROM") && !reader.skipPhrase("TRUNCATE TABLE")) {
      reader.requirePhrase("TRUNCATE");
    }
    return parseFilters(
        RowChange.Kind.DELETE,
        reader.readUntil("USING", "WHERE").readText(),
        "USING",
        reader,
        new RowChange.Delete());
  }

  private RowChange parseFilters(
      RowChange.Kind kind,
      String target,
      String sourceKeyword,
      TokenReader reader,
      RowChange.Action action) {
    FromItem source =
        reader.skipPhrase(sourceKeyword)
            ? parser.parseTables(reader.readUntil("WHERE").readText())
            : null;
    SqlExpression condition = reader.skipPhrase("WHERE") ? parser.parseExpression(reader) : null;
    return new RowChange(
        kind,
        new TokenReader(target).readQualifiedName(),
        ctes,
        parser.parseTables(target),
        source,
        condition,
        List.of(),
        List.of(new RowChange.Clause(RowChange.Match.MATCHED, null, action)));
  }

  private RowChange parseMerge(TokenReader reader) {
    String target = reader.readUntil("USING").readText();
    reader.requirePhrase("USING");
    TokenReader join = reader.readUntil("WHEN");
    FromItem source = parser.parseTables(join.readUntilLast("ON", "USING").readText());
    SqlExpression condition = join.skipPhrase("ON") ? parser.parseExpression(join) : null;
    List<String> usingColumns = join.skipPhrase("USING") ? join.readNameList() : List.of();
    join.requireEnd();
    List<RowChange.Clause> clauses = new ArrayList<>();
    while (reader.skipPhrase("WHEN")) {
      clauses.add(parseClause(reader.readUntil("WHEN")));
    }
    return new RowChange(
        RowChange.Kind.MERGE,
        new TokenReader(target).readQualifiedName(),
        ctes,
        parser.parseTables(target),
        source,
        condition,
        usingColumns,
        clauses);
  }

  private RowChange.Clause parseClause(TokenReader reader) {
    RowChange.Match match;
    if (reader.skipPhrase("MATCHED")) {
      match = RowChange.Match.MATCHED;
    } else if (reader.skipPhrase("NOT MATCHED BY SOURCE")) {
      match = RowChange.Match.NOT_MATCHED_BY_SOURCE;
    } else {
      reader.requirePhrase("NOT MATCHED");
      reader.skipPhrase("BY TARGET");
      match = RowChange.Match.NOT_MATCHED_BY_TARGET;
    }
    SqlExpression condition =
        reader.skipPhrase("AND") ? parser.parseExpression(reader.readUntil("THEN")) : null;
    reader.requirePhrase("THEN");
    RowChange.Action action = parseAction(reader);
    reader.requireEnd();
    // A clause with a row of the table replaces that row. DuckDB refuses the other mismatches.
    if (match != RowChange.Match.NOT_MATCHED_BY_TARGET
        && (action instanceof RowChange.Insert || action instanceof RowChange.InsertAll)) {
      throw StagewriteException.ofInvalidInput(
          "Unsupported SQL: MERGE can INSERT only in a WHEN NOT MATCHED [BY TARGET] clause. To add a row beside a matched one, make its source row fail the ON condition, or use INSERT ... SELECT");
    }
    return new RowChange.Clause(match, condition, action);
  }

  private RowChange.Action parseAction(TokenReader reader) {
    if (reader.skipPhrase("DELETE")) {
      return new RowChange.Delete();
    }
    if (reader.skipPhrase("DO NOTHING")) {
      return new RowChange.DoNothing();
    }
    if (reader.skipPhrase("ERROR")) {
      return new RowChange.Fail(reader.isAtEnd() ? null : parser.parseExpression(reader));
    }
    if (reader.skipPhrase("UPDATE")) {
      return reader.skipPhrase("SET") && !reader.isAt("*")
          ? parseAssignments(reader)
          : new RowChange.UpdateAll(readColumnMatching(reader));
    }
    reader.requirePhrase("INSERT");
    if (reader.skipPhrase("DEFAULT VALUES")) {
      return new RowChange.Insert(List.of(), List.of());
    }
    if (!reader.isAt("(", "VALUES")) {
      return new RowChange.InsertAll(readColumnMatching(reader));
    }
    List<String> columns = reader.isAt("(") ? reader.readNameList() : List.of();
    reader.requirePhrase("VALUES");
    return new RowChange.Insert(columns, parseValues(reader));
  }

  /** Returns whether the columns of the source are matched by name. */
  private static boolean readColumnMatching(TokenReader reader) {
    boolean isByName = reader.skipPhrase("BY NAME");
    reader.skipPhrase("BY POSITION");
    reader.skipPhrase("*");
    return isByName;
  }

  private List<SqlExpression> parseValues(TokenReader reader) {
    return reader.readParentheses().readElements().stream().map(parser::parseExpression).toList();
  }

  /** {@code (x) = ROW(1)} assigns the row's field, and {@code x = ROW(1)} the row itself. */
  private static List<SqlExpression> listValues(SqlExpression value, boolean isList) {
    return isList && value instanceof SqlExpression.Call row && row.isCall("row")
        ? row.listOperands()
        : List.of(value);
  }

  private RowChange.Update parseAssignments(TokenReader reader) {
    List<Item> assignments = new ArrayList<>();
    for (TokenReader assignment : reader.readElements()) {
      boolean isList = assignment.isAt("(");
      List<String> columns = isList ? assignment.readNameList() : List.of(assignment.readName());
      assignment.requirePhrase("=");
      List<SqlExpression> values =
          columns.size() == 1
              ? listValues(parser.parseExpression(assignment), isList)
              : parseValues(assignment);
      assignment.requireEnd();
      if (values.size() != columns.size()) {
        throw StagewriteException.ofInvalidInput(
            "SET assigns %d values to the columns %s; expected one for each",
            values.size(), columns);
      }
      IntStream.range(0, columns.size())
          .forEach(index -> assignments.add(new Item(columns.get(index), values.get(index))));
    }
    return new RowChange.Update(assignments);
  }
}
