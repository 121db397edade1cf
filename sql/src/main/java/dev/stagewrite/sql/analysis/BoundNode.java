package dev.stagewrite.sql.analysis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** An immutable node of a bound plan. */
public sealed interface BoundNode permits BoundOperator, BoundExpression {
  List<BoundNode> listChildren();

  /** Returns the instances of {@code type} in this tree, each after its descendants. */
  default <T extends BoundNode> List<T> findNodes(Class<T> type) {
    List<T> nodes = new ArrayList<>();
    Deque<BoundNode> pendingNodes = new ArrayDeque<>(List.of(this));
    while (!pendingNodes.isEmpty()) {
      BoundNode node = pendingNodes.pop();
      if (type.isInstance(node)) {
        nodes.add(type.cast(node));
      }
      node.listChildren().forEach(pendingNodes::push);
    }
    Collections.reverse(nodes);
    return nodes;
  }
}
