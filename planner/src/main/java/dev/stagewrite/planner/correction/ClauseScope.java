package dev.stagewrite.planner.correction;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.syntax.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names of a NOT MATCHED clause, which sees only one side of the join. In the lowered query the
 * other side is visible too, with NULL in every column, so no name may bind to it.
 *
 * @param withClause the CTEs of the statement
 */
record ClauseScope(Engine engine, String withClause, Side visibleSide, Side hiddenSide) {
  private static final Pattern AMBIGUITY_PATTERN =
      Pattern.compile("Ambiguous reference to column name \"(.*?)\" \\(use");
  private static final String SEPARATOR = ", ";

  /**
   * The source or the target of a MERGE.
   *
   * @param sql its text in a FROM clause
   * @param aliases one for each of its tables
   */
  record Side(String sql, List<String> aliases, List<Column> columns) {}

  /**
   * Returns {@code expressions} with the visible side's alias before each name that the hidden side
   * has too. The binder finds these: beside two tables that have a column of each hidden name, it
   * reports them as ambiguous.
   */
  List<String> qualifyColumns(List<String> expressions) {
    List<String> qualified = new ArrayList<>(expressions);
    String prefix = withClause + "SELECT ";
    String suffix =
        " FROM %1$s, (SELECT %2$s) stagewrite_first, (SELECT %2$s) stagewrite_second"
            .formatted(visibleSide.sql(), formatHiddenNames());
    while (true) {
      String sql = prefix + String.join(SEPARATOR, qualified) + suffix;
      SqlError error = BoundPlan.findBindingError(engine, sql).orElse(null);
      if (error == null) {
        checkSameBinding(expressions, qualified);
        return qualified;
      }
      Matcher ambiguity = AMBIGUITY_PATTERN.matcher(error.message());
      if (!ambiguity.find()) {
        throw error.toException();
      }
      // The binder's offsets count bytes.
      int offset =
          new String(sql.getBytes(UTF_8), 0, Math.max(0, error.span().offset()), UTF_8).length()
              - prefix.length();
      int index = 0;
      while (index < qualified.size() && offset >= qualified.get(index).length()) {
        offset -= qualified.get(index++).length() + SEPARATOR.length();
      }
      String name = ambiguity.group(1);
      if (offset < 0 || index == qualified.size() || !canQualify(name)) {
        throw StagewriteException.ofInvalidInput(
            "The name '%s' in a NOT MATCHED clause is also a column or an alias of the other side of"
                + " the MERGE. Write it as alias.column, or choose another alias",
            name);
      }
      String alias = Sql.quoteIdentifier(visibleSide.aliases().get(0));
      qualified.set(
          index, new StringBuilder(qualified.get(index)).insert(offset, alias + ".").toString());
    }
  }

  /** An inner struct with the name of the alias could capture a qualified column. */
  private void checkSameBinding(List<String> expressions, List<String> qualified) {
    if (!qualified.equals(expressions)
        && !bindExpressions(qualified).equals(bindExpressions(expressions))) {
      throw StagewriteException.ofInvalidInput(
          "A NOT MATCHED clause gives the alias '%s' another meaning. Choose another alias",
          visibleSide.aliases().get(0));
    }
  }

  private List<Object> bindExpressions(List<String> expressions) {
    return BoundPlan.bindSql(
            engine,
            "%sSELECT %s FROM %s"
                .formatted(withClause, String.join(SEPARATOR, expressions), visibleSide.sql()))
        .listStructure();
  }

  private boolean canQualify(String name) {
    return visibleSide.aliases().size() == 1
        && visibleSide.columns().stream()
            .anyMatch(column -> SqlTypes.isSameName(column.name(), name));
  }

  private String formatHiddenNames() {
    return Stream.concat(
            hiddenSide.aliases().stream(), hiddenSide.columns().stream().map(Column::name))
        .filter(name -> !name.isEmpty())
        .map(SqlTypes::foldName)
        .distinct()
        .map(name -> "NULL AS " + Sql.quoteIdentifier(name))
        .collect(Collectors.joining(", "));
  }
}
