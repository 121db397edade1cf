package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * DuckDB's right and full ASOF joins lose the right rows of a partition that has no left rows. They
 * become a left ASOF join that finds the number of each match, and an outer join on that number.
 */
public final class OuterAsofGuard {
  private static final String TEMPLATE =
      """
      WITH %1$s_rows AS MATERIALIZED (SELECT *, row_number() OVER () AS %1$s_row FROM "$3")
      FROM (SELECT %2$s.*, %1$s_row AS %1$s_match FROM "$2" ASOF LEFT JOIN %1$s_rows AS %3$s ON $1) AS %2$s
      %4$s JOIN %1$s_rows AS %3$s ON %1$s_match = %1$s_row
      """;

  private final QueryEditor editor;
  private int joinCount;

  private OuterAsofGuard(QueryEditor editor) {
    this.editor = editor;
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteMatches(
        Query.class,
        query -> findJoin(query).isPresent(),
        new OuterAsofGuard(editor)::rewriteJoins);
  }

  /** Returns the innermost such join in the FROM clause of {@code query}. */
  private static Optional<JoinedTables> findJoin(Query query) {
    return query.findOwnNodes(JoinedTables.class).stream()
        .filter(join -> join.matching() == JoinedTables.Matching.ASOF)
        .filter(
            join -> join.kind() == JoinedTables.Kind.RIGHT || join.kind() == JoinedTables.Kind.FULL)
        .findFirst();
  }

  private Query rewriteJoins(Query query) {
    JoinedTables join = findJoin(query).orElse(null);
    if (join == null) {
      return query;
    }
    String leftName = join.left().getName();
    String rightName = join.right().getName();
    if (leftName.isEmpty()
        || rightName.isEmpty()
        || join.condition() == null
        || query.findOwnNodes(Pivot.class).stream()
            .anyMatch(pivot -> pivot.hasNode(JoinedTables.class, join::equals))) {
      throw createRefusal();
    }
    String prefix = "stagewrite_asof_" + joinCount++;
    Query replacement =
        editor.createQuery(
            TEMPLATE.formatted(
                prefix, Sql.quoteIdentifier(leftName), Sql.quoteIdentifier(rightName), join.kind()),
            join.condition(),
            join.left(),
            join.right());
    Select select =
        NodeMapper.replaceNode(
            (Select) query.body(), join, ((Select) replacement.body()).from().source());
    select =
        TableGuards.hideColumn(select, leftName, prefix + "_match", OuterAsofGuard::createRefusal);
    select =
        TableGuards.hideColumn(select, rightName, prefix + "_row", OuterAsofGuard::createRefusal);
    return rewriteJoins(
        query
            .withBody(editor.keepColumnNames((Select) query.body(), select))
            .withCtes(Stream.concat(query.ctes().stream(), replacement.ctes().stream()).toList()));
  }

  private static StagewriteException createRefusal() {
    return StagewriteException.ofInvalidInput(
        "DuckDB loses rows in this form of ASOF RIGHT JOIN or ASOF FULL JOIN. Put it in a subquery that joins two named tables with ON, and selects columns by name or with *");
  }
}
