package dev.stagewrite.query.analysis;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/** Finds the text columns that a query can read as ENUMs, by binding it with such types. */
final class EnumCandidateFinder {
  private final JsonNode plan;
  private final Map<String, List<Column>> inputs;
  private final Function<Map<String, List<Column>>, JsonNode> binder;

  /** The remaining candidates, each with the only label of its type. */
  private final Map<PlanColumn.Source, String> labels = new HashMap<>();

  /** {@code binder} returns the plan for other columns, or a missing node if it does not bind. */
  EnumCandidateFinder(
      JsonNode plan,
      Map<String, List<Column>> inputs,
      Function<Map<String, List<Column>>, JsonNode> binder) {
    this.plan = plan;
    this.inputs = inputs;
    this.binder = binder;
  }

  Map<String, Set<String>> findCandidates(Map<String, Set<String>> columnsRead) {
    inputs.forEach(
        (input, columns) -> addTextColumns(input, columns, requireNonNull(columnsRead.get(input))));
    if (!labels.isEmpty()) {
      JsonNode labelledPlan = bindWithEnums();
      Set<String> unsafeLabels = EnumUseChecker.findUnsafeLabels(labelledPlan);
      labels
          .values()
          .removeIf(label -> labelledPlan.isMissingNode() || unsafeLabels.contains(label));
    }
    // As a second, independent check, the shared type must change nothing else in the plan.
    labels.replaceAll((source, label) -> "stagewrite");
    Map<String, Set<String>> candidates = new TreeMap<>();
    if (!labels.isEmpty() && EnumUseChecker.eraseEnums(bindWithEnums()).equals(plan)) {
      for (PlanColumn.Source source : labels.keySet()) {
        candidates
            .computeIfAbsent(source.input(), input -> new TreeSet<>())
            .add(requireNonNull(source.column()));
      }
    }
    return candidates;
  }

  /** Gives each column a label of its own, so that a type in the plan identifies its column. */
  private void addTextColumns(String input, List<Column> columns, Set<String> namesRead) {
    for (Column column : columns) {
      if (column.type().equals("VARCHAR") && namesRead.contains(column.name())) {
        labels.put(new PlanColumn.Source(input, column.name()), "stagewrite_" + labels.size());
      }
    }
  }

  private JsonNode bindWithEnums() {
    Map<String, List<Column>> retypedInputs = new TreeMap<>(inputs);
    retypedInputs.replaceAll(
        (input, columns) -> columns.stream().map(column -> retypeColumn(input, column)).toList());
    return binder.apply(retypedInputs);
  }

  private Column retypeColumn(String input, Column column) {
    String label = labels.get(new PlanColumn.Source(input, column.name()));
    return label == null ? column : new Column(column.name(), Sql.formatEnumType(List.of(label)));
  }
}
