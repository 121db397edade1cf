package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test has a valid graph, and the same graph with a planted defect. */
class GraphCheckersTest {
  private static final Estimate ESTIMATE = new Estimate(1, 1, Map.of());

  @Test
  void aggregateNeedsItsKeysTogetherOrAMerge() {
    Subplan partial = countRows(scanView("a", ReadMode.SPLIT), "a_k");

    assertAccepted(countRows(scanView("a", ReadMode.PARTITIONED), "a_k"));
    assertAccepted(countRows(exchangeRows(partial, "x", ReadMode.PARTITIONED, "a_k"), "a_k"));
    assertRefused(partial, "nothing merges");
    assertRefused(countRows(scanView("a", ReadMode.PARTITIONED), "a_v"), "nothing merges");
    assertRefused(
        countRows(exchangeRows(partial, "x", ReadMode.SPLIT, "a_k"), "a_k"), "nothing merges");
  }

  @Test
  void limitNeedsOneBatch() {
    assertAccepted(limitRows(scanView("a", ReadMode.WHOLE)));
    assertRefused(limitRows(scanView("a", ReadMode.SPLIT)), "nothing merges");
  }

  @Test
  void joinNeedsItsSidesPartitionedByItsKeys() {
    assertAccepted(joinViews(JoinType.FULL, ReadMode.PARTITIONED, ReadMode.PARTITIONED, "b_k"));
    assertRefused(
        joinViews(JoinType.INNER, ReadMode.PARTITIONED, ReadMode.PARTITIONED, "b_v"),
        "not partitioned by its keys");
    assertRefused(
        joinViews(JoinType.INNER, ReadMode.SPLIT, ReadMode.PARTITIONED, "b_k"),
        "not partitioned by its keys");
  }

  @Test
  void outerJoinCannotBroadcastItsPreservedSide() {
    assertAccepted(joinViews(JoinType.LEFT, ReadMode.SPLIT, ReadMode.WHOLE, "b_k"));
    assertRefused(
        joinViews(JoinType.LEFT, ReadMode.WHOLE, ReadMode.SPLIT, "b_k"),
        "repeat the rows of its broadcast side");
  }

  @Test
  void stageRecordCannotBroadcastAJoinWhosePartitioningIsUsed() {
    Subplan groups =
        countRows(
            joinViews(JoinType.INNER, ReadMode.PARTITIONED, ReadMode.PARTITIONED, "b_k"), "a_k");

    assertAccepted(groups);
    assertRefused(
        new Subplan(
            groups.root(),
            groups.sources(),
            Map.of(),
            ESTIMATE,
            List.of(new JoinOption("a", "b", true, false))),
        "nothing merges");
  }

  @Test
  void setOperationNeedsAllBranchesDivided() {
    assertAccepted(combineViews("UNION ALL", ReadMode.SPLIT, ReadMode.SPLIT));
    assertAccepted(combineViews("EXCEPT", ReadMode.PARTITIONED, ReadMode.PARTITIONED));
    assertRefused(combineViews("UNION ALL", ReadMode.SPLIT, ReadMode.WHOLE), "repeat a branch");
    assertRefused(
        combineViews("EXCEPT", ReadMode.PARTITIONED, ReadMode.SPLIT),
        "not partitioned by its columns");
  }

  @Test
  void readerOfAnImplicitOrderCannotFollowASemiJoinOrAHashExchange() {
    Subplan filtered = joinViews(JoinType.SEMI, ReadMode.WHOLE, ReadMode.WHOLE, "b_k");

    assertAccepted(
        filtered.withRoot(
            new Sort(filtered.root(), List.of(new SortKey("a_v", false, false)), 1L, 0)));
    assertRefused(limitRows(filtered), "ordering check");
    assertAccepted(
        limitRows(exchangeRows(scanView("a", ReadMode.SPLIT), "x", ReadMode.WHOLE, "a_k")));
    assertRefused(
        limitRows(exchangeRows(scanView("a", ReadMode.PARTITIONED), "x", ReadMode.WHOLE, "a_k")),
        "ordering check");
  }

  /**
   * Returns a scan of the columns {@code name}_k, which is the exchange's key, and {@code name}_v.
   */
  private static Subplan scanView(String name, ReadMode mode) {
    Operator values =
        new OpaqueQuery(
            Expression.of("VALUES (1, 2)"), Map.of(), List.of(name + "_k", name + "_v"), false);
    return exchangeRows(createSubplan(values), name, mode, name + "_k");
  }

  private static Subplan exchangeRows(Subplan rows, String viewName, ReadMode mode, String key) {
    Scan scan =
        new Scan(
            viewName,
            new TreeMap<>(
                rows.root().listColumns().stream()
                    .collect(Collectors.toMap(name -> name, name -> name))));
    return new Subplan(
        scan,
        List.of(new Source.StageResult(viewName, mode, new PendingStage(rows, List.of(key), null))),
        Map.of(),
        ESTIMATE,
        List.of());
  }

  private static Subplan createSubplan(Operator root, Subplan... inputs) {
    return new Subplan(
        root,
        Stream.of(inputs).flatMap(input -> input.sources().stream()).toList(),
        Map.of(),
        ESTIMATE,
        List.of());
  }

  private static Subplan countRows(Subplan rows, String key) {
    return rows.withRoot(
        new Aggregate(
            rows.root(), List.of(key), Map.of("n", AggregateCall.of("count_star")), List.of()));
  }

  private static Subplan limitRows(Subplan rows) {
    return rows.withRoot(new Sort(rows.root(), List.of(), 1L, 0));
  }

  private static Subplan joinViews(
      JoinType type, ReadMode leftMode, ReadMode rightMode, String rightKey) {
    Subplan left = scanView("a", leftMode);
    Subplan right = scanView("b", rightMode);
    return createSubplan(
        new Join(
            type,
            false,
            left.root(),
            right.root(),
            List.of(new JoinKey("a_k", JoinKey.EQUAL, rightKey)),
            List.of(),
            null),
        left,
        right);
  }

  private static Subplan combineViews(String keyword, ReadMode firstMode, ReadMode secondMode) {
    Subplan[] branches = {scanView("a", firstMode), scanView("b", secondMode)};
    return createSubplan(
        new SetOperation(
            keyword,
            Stream.of(branches)
                .map(branch -> new Relation(branch.root(), branch.root().listColumns(), List.of()))
                .toList(),
            List.of("k", "v")),
        branches);
  }

  private static void checkGraph(Subplan result) {
    DistributionChecker.checkGraph(result);
    OrderingChecker.checkGraph(result.root(), result, window -> false);
  }

  private static void assertAccepted(Subplan result) {
    assertThatCode(() -> checkGraph(result)).doesNotThrowAnyException();
  }

  private static void assertRefused(Subplan result, String messagePart) {
    assertThatThrownBy(() -> checkGraph(result)).hasMessageContaining(messagePart);
  }
}
