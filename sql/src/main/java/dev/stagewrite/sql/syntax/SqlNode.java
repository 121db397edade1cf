package dev.stagewrite.sql.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * A node of an immutable syntax tree. Nodes are equal if they have the same structure, so a map
 * that distinguishes two occurrences of an expression must compare its keys by identity.
 */
public sealed interface SqlNode
    permits Cte, FromItem, Modifier, Query, QueryBody, SqlExpression, TableSource {
  /** Returns a copy of this node in which {@code mapper} has replaced each direct child. */
  SqlNode mapChildren(NodeMapper mapper);

  default List<SqlNode> listChildren() {
    List<SqlNode> children = new ArrayList<>();
    mapChildren(
        child -> {
          children.add(child);
          return child;
        });
    return children;
  }

  /** Returns this node and its descendants, each after its own descendants. */
  default List<SqlNode> listNodes() {
    return findNodes(SqlNode.class);
  }

  /** Returns the instances of {@code type} in {@link #listNodes}. */
  default <T extends SqlNode> List<T> findNodes(Class<T> type) {
    return findNodes(type, child -> true);
  }

  /** Returns the instances of {@code type}, without the subtrees that fail {@code isVisited}. */
  default <T extends SqlNode> List<T> findNodes(Class<T> type, Predicate<SqlNode> isVisited) {
    List<T> nodes = new ArrayList<>();
    Deque<SqlNode> pendingNodes = new ArrayDeque<>(List.of(this));
    NodeMapper collector =
        child -> {
          if (isVisited.test(child)) {
            pendingNodes.push(child);
          }
          return child;
        };
    while (!pendingNodes.isEmpty()) {
      SqlNode node = pendingNodes.pop();
      if (type.isInstance(node)) {
        nodes.add(type.cast(node));
      }
      node.mapChildren(collector);
    }
    Collections.reverse(nodes);
    return nodes;
  }

  /** Returns the instances of {@code type} that are not in a query below this node. */
  default <T extends SqlNode> List<T> findOwnNodes(Class<T> type) {
    return findNodes(type, child -> !(child instanceof Query));
  }

  /** Returns whether this tree has an instance of {@code type} that satisfies {@code filter}. */
  default <T extends SqlNode> boolean hasNode(Class<T> type, Predicate<? super T> filter) {
    return findNodes(type).stream().anyMatch(filter);
  }

  default boolean hasNode(Class<? extends SqlNode> type) {
    return !findNodes(type).isEmpty();
  }
}
