package dev.stagewrite.sql.relation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Removes the columns that nothing reads, so that no scan or exchange carries them. */
public final class ColumnPruner {
  private ColumnPruner() {}

  /** Returns {@code relation} with an operator that has only the required columns. */
  public static Relation pruneRelation(Relation relation) {
    return relation.mapOperator(operator -> pruneColumns(operator, relation.listRequiredColumns()));
  }

  /** Returns an equivalent of {@code operator} without its columns outside {@code required}. */
  public static Operator pruneColumns(Operator operator, Collection<String> required) {
    Set<String> outputs = new HashSet<>(operator.listColumns());
    outputs.retainAll(Set.copyOf(required));
    return Project.keepColumns(pruneOperator(operator, outputs), outputs);
  }

  private static Operator pruneOperator(Operator operator, Set<String> outputs) {
    if (operator instanceof Scan scan) {
      return new Scan(scan.sourceName(), retainKeys(scan.sourceColumns(), outputs));
    }
    if (operator instanceof SharedReference reference) {
      return new SharedReference(reference.query(), retainKeys(reference.sourceColumns(), outputs));
    }
    if (operator instanceof SetOperation operation) {
      return pruneSetOperation(operation, outputs);
    }
    if (operator instanceof With with) {
      return pruneWith(with, outputs);
    }
    if (operator instanceof OpaqueQuery opaque) {
      Map<String, Relation> tables = new LinkedHashMap<>(opaque.tables());
      tables.replaceAll((name, table) -> pruneRelation(table));
      return new OpaqueQuery(opaque.query(), tables, opaque.columns(), opaque.isRowLocal());
    }
    Operator narrowed =
        operator instanceof Project project ? narrowProject(project, outputs) : operator;
    Set<String> required = new HashSet<>(outputs);
    required.addAll(narrowed.listKeyColumns());
    required.addAll(Expression.listColumns(narrowed.listExpressions()));
    Operator pruned = narrowed.mapInputs(input -> pruneColumns(input, required));
    return pruned instanceof Distinct distinct && distinct.keys().containsAll(pruned.listColumns())
        ? Aggregate.removeDuplicates(distinct.input())
        : pruned;
  }

  /** A definition keeps the columns that the body or a later definition scans. */
  private static With pruneWith(With with, Set<String> outputs) {
    Operator body = pruneColumns(with.body(), outputs);
    Map<String, Operator> definitions = new LinkedHashMap<>(with.definitions());
    List<String> names = new ArrayList<>(definitions.keySet());
    Collections.reverse(names);
    List<Operator> readers = new ArrayList<>(List.of(body));
    for (String name : names) {
      Set<String> columns = new HashSet<>();
      readers.forEach(reader -> columns.addAll(listScannedColumns(reader, name)));
      Operator definition = pruneColumns(requireNonNull(definitions.get(name)), columns);
      definitions.put(name, definition);
      readers.add(definition);
    }
    return new With(definitions, body);
  }

  /** Returns the sorted columns of {@code sourceName} that the scans below {@code root} read. */
  public static Set<String> listScannedColumns(Operator root, String sourceName) {
    Set<String> columns = new TreeSet<>();
    for (Operator operator : root.streamOperators().toList()) {
      if (operator instanceof Scan scan && scan.sourceName().equals(sourceName)) {
        columns.addAll(scan.sourceColumns().values());
      }
    }
    return columns;
  }

  private static Project narrowProject(Project project, Set<String> outputs) {
    Map<String, Expression> items = new LinkedHashMap<>(project.items());
    items
        .entrySet()
        .removeIf(item -> !outputs.contains(item.getKey()) && !item.getValue().hasUnnest());
    return new Project(
        project.input(), project.keptColumns().stream().filter(outputs::contains).toList(), items);
  }

  private static Operator pruneSetOperation(SetOperation operation, Set<String> outputs) {
    UnaryOperator<List<String>> selector =
        columns ->
            IntStream.range(0, columns.size())
                .filter(
                    index ->
                        !operation.isConcatenation()
                            || outputs.contains(operation.columns().get(index)))
                .mapToObj(columns::get)
                .toList();
    return new SetOperation(
        operation.keyword(),
        operation.branches().stream()
            .map(
                branch ->
                    pruneRelation(
                        new Relation(
                            branch.operator(), selector.apply(branch.columns()), branch.order())))
            .toList(),
        selector.apply(operation.columns()));
  }

  private static Map<String, String> retainKeys(Map<String, String> map, Set<String> keys) {
    Map<String, String> result = new LinkedHashMap<>(map);
    result.keySet().retainAll(keys);
    return result;
  }
}
