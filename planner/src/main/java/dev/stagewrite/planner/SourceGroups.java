package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.HotKeyRole.Selection;
import dev.stagewrite.plan.HotKeyRole.SourceGroup;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Assigns the views of one plan for hot keys to the {@link SourceGroup}s that divide them. */
final class SourceGroups {
  private final ExpressionFactory factory;
  private final Map<String, SourceGroup> groupsByView = new HashMap<>();

  private final Set<PendingStage> hotProducers = new HashSet<>();

  SourceGroups(ExpressionFactory factory) {
    this.factory = factory;
  }

  /** Returns whether only the hot parts of {@code stage} are read, so that it needs their hash. */
  boolean hasHotReaders(PendingStage stage) {
    return hotProducers.contains(stage);
  }

  /** Lets the PARTITIONED sources of {@code stage} omit the hot parts. */
  void selectColdParts(Subplan stage) {
    addGroup(
        Selection.COLD,
        stage.listDividedSources().stream().map(Source::viewName).toList(),
        List.of());
  }

  /** Returns the hot parts of the one exchange that {@code rows} divides, in any division. */
  Subplan readHotParts(Subplan rows) {
    return addDivisible(Selection.HOT, renameView(rows));
  }

  /** Hashes {@code rows} by {@code keys}, and returns them in any division. */
  Subplan exchangeRows(
      ExchangePlanner exchanges, Subplan rows, List<String> keys, Selection selection) {
    return addDivisible(selection, exchanges.exchangeRows(rows, ReadMode.PARTITIONED, keys));
  }

  private Subplan addDivisible(Selection selection, Subplan rows) {
    addGroup(selection, List.of(getView(rows)), List.of(getView(rows)));
    if (selection == Selection.HOT) {
      hotProducers.add(((Source.StageResult) rows.listDividedSources().get(0)).producer());
    }
    return rows;
  }

  /** Returns whether {@code rows} are computed from each row of one source, in any division. */
  boolean isRepeatable(Subplan rows) {
    return rows.listDividedSources().size() == 1
        && groupsByView.containsKey(getView(rows))
        && Determinism.repeatsRows(rows.root());
  }

  Selection getSelection(Subplan rows) {
    return requireNonNull(groupsByView.get(getView(rows))).selection();
  }

  /** Returns both sides in one group, which reads the key hashes that {@code left} has. */
  List<Subplan> pairSources(Subplan left, Subplan right, boolean isRightDivisible) {
    List<Subplan> sides = List.of(renameView(left), renameView(right));
    List<String> views = sides.stream().map(SourceGroups::getView).toList();
    addGroup(getSelection(left), views, isRightDivisible ? views : views.subList(0, 1));
    return sides;
  }

  /** Returns the groups of a stage. The sources without one of their own form the last. */
  List<SourceGroup> listGroups(Subplan stage) {
    Set<SourceGroup> groups = new LinkedHashSet<>();
    List<String> otherViews = new ArrayList<>();
    for (Source source : stage.sources()) {
      SourceGroup group = groupsByView.get(source.viewName());
      if (group != null) {
        groups.add(group);
      } else if (source.mode() == ReadMode.PARTITIONED) {
        otherViews.add(source.viewName());
      }
    }
    if (!groups.isEmpty() && !otherViews.isEmpty()) {
      groups.add(new SourceGroup(Selection.ALL, otherViews, List.of()));
    }
    return List.copyOf(groups);
  }

  private void addGroup(Selection selection, List<String> views, List<String> divisibleViews) {
    SourceGroup group = new SourceGroup(selection, views, divisibleViews);
    views.forEach(view -> groupsByView.put(view, group));
  }

  private static String getView(Subplan rows) {
    return rows.listDividedSources().get(0).viewName();
  }

  private Subplan renameView(Subplan rows) {
    Source.StageResult source = (Source.StageResult) rows.listDividedSources().get(0);
    String name = factory.createName("exchange");
    Map<String, Map<String, String>> origins = new HashMap<>();
    rows.origins()
        .forEach(
            (column, origin) ->
                origin
                    .values()
                    .forEach(sourceColumn -> origins.put(column, Map.of(name, sourceColumn))));
    return new Subplan(
        renameScans(rows.root(), source.viewName(), name),
        rows.sources().stream()
            .map(
                other ->
                    other.equals(source)
                        ? new Source.StageResult(name, source.mode(), source.producer())
                        : other)
            .toList(),
        origins,
        rows.estimate(),
        List.of());
  }

  private static Operator renameScans(Operator operator, String oldName, String newName) {
    return operator instanceof Scan scan && scan.sourceName().equals(oldName)
        ? new Scan(newName, scan.sourceColumns())
        : operator.mapInputs(input -> renameScans(input, oldName, newName));
  }
}
