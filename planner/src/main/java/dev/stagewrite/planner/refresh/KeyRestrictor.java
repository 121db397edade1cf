package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SyntaxTrees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Restricts operators to the rows with given keys, as near to their scans as possible. Every
 * operator of the result has exactly those of its original rows, so none sees an incomplete group.
 */
final class KeyRestrictor {
  private final RefreshScans scans;
  private final Skeletons skeletons;

  KeyRestrictor(RefreshScans scans, Skeletons skeletons) {
    this.skeletons = skeletons;
    this.scans = scans;
  }

  /**
   * Returns the rows of {@code operator} whose {@code column} is in {@code keys}, NULL included.
   */
  Operator restrictRows(Operator operator, KeySet keys, String column) {
    return restrictRows(operator, keys, KeyTerm.ofColumn(column));
  }

  private Operator restrictRows(Operator operator, KeySet keys, KeyTerm term) {
    return skeletons.getBudget().countOperators(deriveRestriction(operator, keys, term));
  }

  private Operator deriveRestriction(Operator operator, KeySet keys, KeyTerm term) {
    if (Operators.isPipeline(operator)) {
      // Above the filters, the join does not hide them from the scan.
      return joinKeys(
          traceToScan(operator, term)
              .map(scanned -> scans.filterScan(operator, keys, scanned))
              .orElse(operator),
          keys,
          term);
    }
    return pushRestriction(operator, keys, term)
        .orElseGet(() -> joinKeys(restrictPartitions(operator, keys, term), keys, term));
  }

  /**
   * Restricts a window, whose keys {@code term} does not follow, to the partitions with a matching
   * row.
   */
  private Operator restrictPartitions(Operator operator, KeySet keys, KeyTerm term) {
    List<String> partitionKeys = Operators.findGroupKeys(operator).orElse(List.of());
    if (partitionKeys.isEmpty()) {
      return operator;
    }
    Operator input = Operators.getInput(operator);
    List<String> columns =
        partitionKeys.stream().filter(key -> skeletons.isTraceable(input, key)).toList();
    if (!term.listColumns().stream().allMatch(column -> skeletons.isTraceable(input, column))) {
      return operator;
    }
    Operator matches =
        restrictRows(
            skeletons.buildSkeleton(input, Operator.mergeColumns(columns, term.listColumns())),
            keys,
            term);
    List<JoinKey> joinKeys =
        columns.stream().map(key -> new JoinKey(key, JoinKey.NOT_DISTINCT, key)).toList();
    return operator.mapInputs(unused -> restrictToPartners(input, matches, joinKeys));
  }

  private Optional<KeyTerm> traceToScan(Operator pipeline, KeyTerm term) {
    return pipeline instanceof Scan
        ? Optional.of(term)
        : findInputTerm(pipeline, term)
            .flatMap(inner -> traceToScan(Operators.getInput(pipeline), inner));
  }

  /**
   * Returns {@code term} over the only input of {@code operator}, if that may be restricted by it.
   */
  private Optional<KeyTerm> findInputTerm(Operator operator, KeyTerm term) {
    if (operator instanceof Project project) {
      return term.applyProjection(project, scans.types, scans.isUtc);
    }
    List<String> columns =
        Operators.findGroupKeys(operator)
            .orElseGet(
                () ->
                    operator instanceof Filter
                            || operator instanceof Sort
                            || operator instanceof Lateral
                        ? Operators.getInput(operator).listColumns()
                        : List.of());
    return Optional.of(term).filter(unused -> columns.containsAll(term.listColumns()));
  }

  private Optional<Operator> pushRestriction(Operator operator, KeySet keys, KeyTerm term) {
    if (operator instanceof Join join) {
      return restrictJoin(join, keys, term);
    }
    if (operator instanceof SetOperation operation) {
      return Optional.of(restrictBranches(operation, keys, term));
    }
    return findInputTerm(operator, term)
        .map(inner -> operator.mapInputs(input -> restrictRows(input, keys, inner)));
  }

  private Operator restrictBranches(SetOperation operation, KeySet keys, KeyTerm term) {
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : operation.branches()) {
      Map<String, String> names = new HashMap<>();
      operation.columns().forEach(column -> names.put(column, branch.columns().get(names.size())));
      branches.add(branch.mapOperator(rows -> restrictRows(rows, keys, term.renameColumns(names))));
    }
    return new SetOperation(operation.keyword(), branches, operation.columns());
  }

  private Optional<Operator> restrictJoin(Join join, KeySet keys, KeyTerm term) {
    for (boolean isLeft : List.of(true, false)) {
      if (Operators.keepsRowsIndependent(join, isLeft)
          && join.getInput(isLeft).listColumns().containsAll(term.listColumns())) {
        return Optional.of(restrictSides(join, isLeft, keys, term));
      }
    }
    return join.keys().stream()
        .filter(key -> key.isEquality() && !join.isAsOf())
        .flatMap(
            key ->
                term
                    .selectCoalescedSide(key, true)
                    .<Operator>map(
                        left ->
                            join.withInputs(
                                restrictRows(join.left(), keys, left),
                                restrictRows(
                                    join.right(),
                                    keys,
                                    term.selectCoalescedSide(key, false).orElseThrow())))
                    .stream())
        .findFirst();
  }

  /** Restricts one side by {@code term}, and the other to the partners of the remaining rows. */
  private Operator restrictSides(Join join, boolean isLeft, KeySet keys, KeyTerm term) {
    Operator side = restrictRows(join.getInput(isLeft), keys, term);
    Operator other = join.getInput(!isLeft);
    JoinKey sharedKey =
        term.findOnlyColumn()
            .flatMap(column -> Operators.findEquality(join, isLeft, column))
            .orElse(null);
    List<JoinKey> exactKeys =
        Operators.listMatchingKeys(join).stream()
            .filter(key -> scans.types.isExact(key.leftColumn()))
            .toList();
    if (sharedKey != null && !scans.isNegligible(other)) {
      other =
          restrictRows(
              other,
              keys,
              term.renameColumns(
                  Map.of(sharedKey.getColumn(isLeft), sharedKey.getColumn(!isLeft))));
    } else if (!scans.isNegligible(other)) {
      Operator shared = SharedReference.of(scans.shareRows(side));
      Operator partners = restrictToPartners(other, shared, orientKeys(exactKeys, !isLeft));
      if (!partners.equals(other)) {
        side = shared;
        other = partners;
      }
    }
    return isLeft ? join.withInputs(side, other) : join.withInputs(other, side);
  }

  /** Returns {@code keys} with the columns of the given side on the left. */
  static List<JoinKey> orientKeys(List<JoinKey> keys, boolean isLeft) {
    return keys.stream()
        .map(key -> new JoinKey(key.getColumn(isLeft), key.comparison(), key.getColumn(!isLeft)))
        .toList();
  }

  /**
   * Returns at least the {@code rows} that match a row of {@code partners}. It compares the one of
   * {@code keys} by which the least is read, or none if no key lets a scan skip anything.
   */
  Operator restrictToPartners(Operator rows, Operator partners, List<JoinKey> keys) {
    Operator best = rows;
    double partnerCost = scans.estimateCost(partners);
    double bestCost = scans.estimateCost(rows);
    for (JoinKey key : keys) {
      Operator restricted =
          restrictRows(rows, scans.createKeySet(partners, key.rightColumn()), key.leftColumn());
      double cost = scans.estimateCost(restricted) - partnerCost;
      if (cost < bestCost) {
        best = restricted;
        bestCost = cost;
      }
    }
    return best;
  }

  private Operator joinKeys(Operator operator, KeySet keys, KeyTerm term) {
    String key = scans.createColumnLike(keys.column());
    String value = SyntaxTrees.findColumn(term.tree()).orElseGet(() -> scans.createColumnLike(key));
    Operator rows =
        operator.listColumns().contains(value)
            ? operator
            : Project.addColumns(
                operator, Map.of(value, scans.factory.createExpression(term.tree())));
    return Project.keepColumns(keys.joinRows(rows, value, key), operator.listColumns());
  }
}
