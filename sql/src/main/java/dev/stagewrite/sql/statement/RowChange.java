package dev.stagewrite.sql.statement;

import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * UPDATE, DELETE, TRUNCATE or MERGE. The first three have one MATCHED clause.
 *
 * @param table the name of {@code target}
 * @param source null for an UPDATE without FROM, and a DELETE without USING
 * @param condition the ON condition, or the WHERE of an UPDATE or DELETE
 * @param usingColumns the columns of {@code MERGE ... USING (columns)}
 */
public record RowChange(
    Kind kind,
    QualifiedName table,
    List<Cte> ctes,
    FromItem target,
    @Nullable FromItem source,
    @Nullable SqlExpression condition,
    List<String> usingColumns,
    List<Clause> clauses)
    implements Statement.Write {

  /** The name of the table, as target and in subqueries, once the names are resolved. */
  public static final String TARGET_NAME = "stagewrite_target";

  /** The statement that the user wrote. TRUNCATE is a DELETE. */
  public enum Kind {
    UPDATE,
    DELETE,
    MERGE
  }

  /** The rows to which a clause applies. */
  public enum Match {
    MATCHED,
    NOT_MATCHED_BY_TARGET,
    NOT_MATCHED_BY_SOURCE
  }

  /** {@code WHEN match AND condition THEN action}. */
  public record Clause(Match match, @Nullable SqlExpression condition, Action action) {}

  /** What a clause does. A value may be a {@link SqlExpression.DefaultKeyword}. */
  public sealed interface Action {
    default List<SqlExpression> listExpressions() {
      return List.of();
    }
  }

  /** UPDATE SET. The alias of an assignment is its column. */
  public record Update(List<Item> assignments) implements Action {
    @Override
    public List<SqlExpression> listExpressions() {
      return Item.listExpressions(assignments);
    }
  }

  /** UPDATE with all columns of the source. */
  public record UpdateAll(boolean isByName) implements Action {}

  /** INSERT. Empty {@code columns} are all, and empty {@code values} are DEFAULT VALUES. */
  public record Insert(List<String> columns, List<SqlExpression> values) implements Action {
    @Override
    public List<SqlExpression> listExpressions() {
      return values;
    }
  }

  /** INSERT with all columns of the source. */
  public record InsertAll(boolean isByName) implements Action {}

  /** DELETE. */
  public record Delete() implements Action {}

  /** DO NOTHING. */
  public record DoNothing() implements Action {}

  /** ERROR. */
  public record Fail(@Nullable SqlExpression message) implements Action {
    @Override
    public List<SqlExpression> listExpressions() {
      return Stream.ofNullable(message).toList();
    }
  }

  /** Returns a query that has every node of this statement, in the scope of its CTEs. */
  public Query collectNodes() {
    List<SqlExpression> expressions = new ArrayList<>(Stream.ofNullable(condition).toList());
    for (Clause clause : clauses) {
      Stream.ofNullable(clause.condition()).forEach(expressions::add);
      expressions.addAll(clause.action().listExpressions());
    }
    FromItem tables =
        source == null
            ? target
            : new FromItem(
                new TableSource.JoinedTables(
                    target,
                    source,
                    TableSource.JoinedTables.Kind.INNER,
                    TableSource.JoinedTables.Matching.CROSS,
                    null,
                    List.of(),
                    true,
                    null));
    return new Query(
        ctes,
        new QueryBody.Select(expressions.stream().map(Item::new).toList(), tables),
        List.of());
  }
}
