package dev.stagewrite.planner.refresh;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Derives a superset of the rows that an operator has gained or lost since the base version, on
 * some of its traceable columns. Of the old inputs, it reads only the removed files.
 */
final class AffectedRows {
  private final RefreshScans scans;
  private final Skeletons skeletons;
  private final KeyRestrictor restrictor;
  private final ChangedRows changes;

  AffectedRows(
      RefreshScans scans, Skeletons skeletons, KeyRestrictor restrictor, ChangedRows changes) {
    this.scans = scans;
    this.skeletons = skeletons;
    this.restrictor = restrictor;
    this.changes = changes;
  }

  /** Returns empty if no row of {@code operator} can have changed. */
  Optional<Operator> findAffected(Operator operator, List<String> columns) {
    if (!changes.hasChanges(operator)) {
      return Optional.empty();
    } else if (Operators.isPipeline(operator)) {
      return changes.findChangedRows(operator, columns);
    } else if (operator instanceof Project project) {
      return skeletons.applyProjection(
          project, columns, required -> findAffected(project.input(), required));
    } else if (operator instanceof SetOperation operation) {
      return Skeletons.concatenateBranches(operation, columns, this::findAffected);
    } else if (operator instanceof Join join) {
      return Operators.concatenateRows(listJoinTerms(join, columns), columns)
          .map(skeletons.getBudget()::countOperators);
    }
    Operator input = Operators.getInput(operator);
    return Operators.findGroupKeys(operator)
        .filter(keys -> !keys.containsAll(columns))
        .map(keys -> findAffectedPartitions(input, keys, columns))
        .or(() -> findAffected(input, columns));
  }

  /** A changed row can change every row of its partition. */
  private Operator findAffectedPartitions(
      Operator input, List<String> allKeys, List<String> columns) {
    List<String> keys = allKeys.stream().filter(key -> skeletons.isTraceable(input, key)).toList();
    if (keys.isEmpty()) {
      throw new FullRunException(
          "A change can affect every row through a LIMIT, or a window that is not partitioned by input values");
    }
    List<String> required = Operator.mergeColumns(columns, keys);
    SharedQuery affected = shareDistinctRows(findAffected(input, required).orElseThrow());
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    List<JoinKey> joinKeys = new ArrayList<>();
    for (String key : keys.stream().distinct().toList()) {
      String copy = scans.createColumnLike(key);
      sourceColumns.put(copy, key);
      joinKeys.add(new JoinKey(key, JoinKey.NOT_DISTINCT, copy));
    }
    Operator peers =
        joinPartners(
            JoinType.SEMI, input, required, new SharedReference(affected, sourceColumns), joinKeys);
    return Operators.concatenateRows(List.of(SharedReference.of(affected), peers), columns)
        .orElseThrow();
  }

  private List<Operator> listJoinTerms(Join join, List<String> columns) {
    Boolean isLeft = Skeletons.findOnlySide(join, columns).orElse(null);
    if (isLeft != null) {
      List<Operator> terms =
          new ArrayList<>(findAffected(join.getInput(isLeft), columns).stream().toList());
      if (changes.hasChanges(join.getInput(!isLeft))) {
        terms.addAll(listPartnerTerms(join, isLeft, columns));
      }
      return terms;
    }
    List<JoinKey> keys = skeletons.requireKeys(join);
    return keys.stream()
        .filter(key -> List.of(key.leftColumn(), key.rightColumn()).containsAll(columns))
        .findFirst()
        .map(key -> listKeyTerms(join, key, columns))
        .orElseGet(() -> listPairTerms(join, keys, columns));
  }

  /** Returns the rows of one side that a changed row of the other matches, or matched. */
  private List<Operator> listPartnerTerms(Join join, boolean isLeft, List<String> columns) {
    boolean isNullAware =
        join.type() == JoinType.MARK
            && Operators.listMatchingKeys(join).isEmpty()
            && skeletons.listTraceableKeys(join, join.keys()).size() == 1;
    List<JoinKey> keys =
        KeyRestrictor.orientKeys(
            isNullAware
                ? skeletons.listTraceableKeys(join, join.keys())
                : skeletons.requireKeys(join),
            isLeft);
    Operator other = join.getInput(!isLeft);
    for (JoinKey key : keys) {
      if (!isNullAware && columns.equals(List.of(key.leftColumn()))) {
        return List.of(
            Project.renameColumns(
                findAffected(other, List.of(key.rightColumn())).orElseThrow(),
                Map.of(key.leftColumn(), key.rightColumn())));
      }
    }
    Operator affected =
        SharedReference.of(
            shareDistinctRows(
                findAffected(other, keys.stream().map(JoinKey::rightColumn).distinct().toList())
                    .orElseThrow()));
    Operator side = join.getInput(isLeft);
    List<String> required =
        Operator.mergeColumns(columns, keys.stream().map(JoinKey::leftColumn).toList());
    List<Operator> terms =
        new ArrayList<>(List.of(joinPartners(JoinType.SEMI, side, required, affected, keys)));
    if (isNullAware) {
      // "x IN (...)" is NULL if x is, unless the subquery is empty, and if that has a NULL but no
      // x.
      Operator rows = skeletons.buildSkeleton(side, required);
      terms.add(
          Operators.createJoin(
              JoinType.SEMI, selectNulls(rows, keys.get(0).leftColumn()), affected, List.of()));
      terms.add(
          Operators.createJoin(
              JoinType.SEMI, rows, selectNulls(affected, keys.get(0).rightColumn()), List.of()));
    }
    return terms;
  }

  private Operator selectNulls(Operator rows, String column) {
    return new Filter(
        rows,
        List.of(
            scans.factory.createExpression(
                new Operation(
                    OperationType.OPERATOR_IS_NULL, List.of(new ColumnReference(column))))));
  }

  /** In a changed pair, each side of {@code key} has the value of a changed row, or is NULL. */
  private List<Operator> listKeyTerms(Join join, JoinKey key, List<String> columns) {
    String value = scans.createColumnLike(key.leftColumn());
    List<Relation> branches = new ArrayList<>();
    for (boolean isLeft : List.of(true, false)) {
      List<String> column = List.of(key.getColumn(isLeft));
      findAffected(join.getInput(isLeft), column)
          .ifPresent(rows -> branches.add(new Relation(rows, column, List.of())));
    }
    SharedQuery values =
        shareDistinctRows(Operators.concatenateBranches(branches, List.of(value)).orElseThrow());
    List<Operator> terms =
        new ArrayList<>(
            List.of(
                Project.renameColumns(
                    SharedReference.of(values),
                    new TreeMap<>(Map.of(key.leftColumn(), value, key.rightColumn(), value)))));
    for (boolean isLeft : List.of(true, false)) {
      if (join.type().extendsWithNulls(!isLeft)) {
        terms.add(
            skeletons.extendWithNulls(
                new SharedReference(values, Map.of(key.getColumn(isLeft), value)), columns));
      }
    }
    return terms;
  }

  /** The skeletons have only current rows, so a pair of removed rows needs a term of its own. */
  private List<Operator> listPairTerms(Join join, List<JoinKey> keys, List<String> columns) {
    skeletons.getExtraPairs().examineJoin(join, keys, columns);
    Map<Boolean, Operator> affected = new TreeMap<>();
    for (boolean isLeft : List.of(true, false)) {
      findAffected(join.getInput(isLeft), Skeletons.listSideColumns(join, isLeft, columns, keys))
          .ifPresent(rows -> affected.put(isLeft, SharedReference.of(shareDistinctRows(rows))));
    }
    List<Operator> terms = new ArrayList<>();
    affected.forEach(
        (isLeft, rows) -> {
          Operator other = join.getInput(!isLeft);
          List<String> otherColumns = Skeletons.listSideColumns(join, !isLeft, columns, keys);
          List<JoinKey> otherKeys = KeyRestrictor.orientKeys(keys, !isLeft);
          terms.add(joinPartners(JoinType.INNER, other, otherColumns, rows, otherKeys));
          if (join.type().extendsWithNulls(!isLeft)) {
            terms.add(skeletons.extendWithNulls(rows, columns));
          }
          if (join.type().extendsWithNulls(isLeft)) {
            terms.add(
                skeletons.extendWithNulls(
                    joinPartners(JoinType.SEMI, other, otherColumns, rows, otherKeys), columns));
          }
        });
    if (affected.size() == 2) {
      terms.add(
          Operators.createJoin(
              JoinType.INNER,
              requireNonNull(affected.get(true)),
              requireNonNull(affected.get(false)),
              keys));
    }
    return terms;
  }

  /**
   * Joins the skeleton of {@code operator}, which the keys of {@code affected} prune, to those
   * rows.
   */
  private Operator joinPartners(
      JoinType type,
      Operator operator,
      List<String> columns,
      Operator affected,
      List<JoinKey> keys) {
    Operator skeleton = skeletons.buildSkeleton(operator, columns);
    return Operators.createJoin(
        type,
        scans.isNegligible(skeleton)
            ? skeleton
            : restrictor.restrictToPartners(skeleton, affected, keys),
        affected,
        keys);
  }

  private SharedQuery shareDistinctRows(Operator rows) {
    return scans.shareRows(
        Aggregate.removeDuplicates(ColumnPruner.pruneColumns(rows, rows.listColumns())));
  }
}
