package dev.stagewrite.planner;

import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.relation.Operator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What {@link DistributionChecker} has proved about the rows of an operator.
 *
 * @param isDivided whether a batch has only a part of the rows
 * @param keyPositions the partitioning keys that each column equals. A column that a projection has
 *     dropped keeps its entry, because other columns may determine it.
 * @param constants the columns that have one value in all rows
 * @param partials the operators below that saw only some rows of a key
 */
record Distribution(
    boolean isDivided,
    Map<String, Set<KeyPosition>> keyPositions,
    Set<String> constants,
    List<Operator> partials) {
  /** Every batch has all rows. */
  static final Distribution REPLICATED = new Distribution(false, Map.of(), Set.of(), List.of());

  /** One key of a partitioning. Rows with equal keys under one {@code scheme} share a batch. */
  record KeyPosition(int scheme, int index, int keyCount) {}

  /** Returns whether {@code positions} include all keys of one partitioning. */
  static boolean hasAllKeys(Set<KeyPosition> positions) {
    return positions.stream()
        .anyMatch(
            position ->
                IntStream.range(0, position.keyCount())
                    .allMatch(
                        index ->
                            positions.contains(
                                new KeyPosition(position.scheme(), index, position.keyCount()))));
  }

  /** Returns the distribution of an operator over {@code inputs}. */
  static Distribution combineInputs(
      List<Distribution> inputs, Map<String, Set<KeyPosition>> keyPositions) {
    return new Distribution(
        inputs.stream().anyMatch(Distribution::isDivided),
        keyPositions,
        Set.of(),
        List.copyOf(
            Expressions.<Operator>toIdentitySet(
                inputs.stream().flatMap(input -> input.partials.stream()))));
  }

  /** Returns a new set of the keys that {@code column} equals. */
  Set<KeyPosition> copyPositions(String column) {
    return new HashSet<>(keyPositions.getOrDefault(column, Set.of()));
  }

  Distribution withConstants(Set<String> newConstants) {
    return new Distribution(isDivided, keyPositions, newConstants, partials);
  }

  Distribution withPartials(List<Operator> newPartials) {
    return new Distribution(isDivided, keyPositions, constants, newPartials);
  }

  /** Returns the distribution of the keys of {@code oldNames}, which copy its values. */
  Distribution renameColumns(Map<String, String> oldNames) {
    Map<String, Set<KeyPosition>> positions = new HashMap<>();
    oldNames.forEach((name, oldName) -> positions.put(name, copyPositions(oldName)));
    return new Distribution(isDivided, positions, Set.of(), partials);
  }
}
