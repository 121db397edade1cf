package dev.stagewrite.planner;

import dev.stagewrite.plan.RepeatedKeys;
import dev.stagewrite.sql.relation.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query stage that feeds an exchange, and has no index yet. Its first consumer may choose its
 * keys.
 */
final class PendingStage {
  private final Subplan subplan;
  private final @Nullable Operator unreducedRoot;
  private List<String> keyColumns;
  private boolean allowsKeyChoice;
  private long keyPeriod;
  private @Nullable RepeatedKeys repeatedKeys;

  /** {@code unreducedRoot} is the subplan without its last, optional reduction. */
  PendingStage(Subplan subplan, List<String> keyColumns, @Nullable Operator unreducedRoot) {
    this.subplan = subplan;
    this.keyColumns = keyColumns;
    this.unreducedRoot = unreducedRoot;
  }

  Subplan getSubplan() {
    return subplan;
  }

  @Nullable Operator getUnreducedRoot() {
    return unreducedRoot;
  }

  List<String> getKeyColumns() {
    return keyColumns;
  }

  /** Returns the hint of its only consumer, if that needs only the rows of repeated keys. */
  @Nullable RepeatedKeys getRepeatedKeys() {
    return repeatedKeys;
  }

  void setRepeatedKeys(RepeatedKeys keys) {
    repeatedKeys = keys;
  }

  /** Returns the period on which its consumer relies, or 0 if any hash will do. */
  long getKeyPeriod() {
    return keyPeriod;
  }

  void setKeyPeriod(long period) {
    keyPeriod = period;
  }

  /** Lets one consumer set the keys, which changes the order of the rows. */
  void allowKeyChoice() {
    allowsKeyChoice = true;
  }

  boolean canChooseKeys() {
    return allowsKeyChoice && keyColumns.isEmpty();
  }

  void setKeyColumns(List<String> columns) {
    keyColumns = columns;
  }
}
