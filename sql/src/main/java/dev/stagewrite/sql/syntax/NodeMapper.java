package dev.stagewrite.sql.syntax;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces nodes. A replacement must fit the position of its original: any expression for an
 * expression, any table source for a table source, and so on.
 */
@FunctionalInterface
public interface NodeMapper {
  SqlNode mapNode(SqlNode node);

  /** Returns the replacement of {@code node}, whose static type must be that of its position. */
  @SuppressWarnings("unchecked")
  default <T extends SqlNode> T mapChild(T node) {
    return (T) mapNode(node);
  }

  default <T extends SqlNode> @Nullable T mapOptional(@Nullable T node) {
    return node == null ? null : mapChild(node);
  }

  default <T extends SqlNode> List<T> mapList(List<T> nodes) {
    List<T> results = new ArrayList<>(nodes.size());
    for (T node : nodes) {
      results.add(mapChild(node));
    }
    return List.copyOf(results);
  }

  default List<Item> mapItems(List<Item> items) {
    List<Item> results = new ArrayList<>(items.size());
    for (Item item : items) {
      results.add(new Item(item.alias(), mapChild(item.expression())));
    }
    return List.copyOf(results);
  }

  default List<OrderKey> mapKeys(List<OrderKey> keys) {
    return keys.isEmpty()
        ? keys
        : keys.stream().map(key -> key.withExpression(mapChild(key.expression()))).toList();
  }

  /** Replaces the direct children of {@code parent}. Returns the same instance if none changed. */
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  default <T extends SqlNode> T replaceChildren(T parent) {
    boolean[] isChanged = {false};
    SqlNode copy =
        parent.mapChildren(
            child -> {
              SqlNode replacement = mapNode(child);
              isChanged[0] |= replacement != child;
              return replacement;
            });
    return isChanged[0] ? (T) copy : parent;
  }

  /** Applies {@code mapper} to every node of {@code root}, after it has replaced its children. */
  static <T extends SqlNode> T transformTree(T root, NodeMapper mapper) {
    NodeMapper recursion = child -> transformTree(child, mapper);
    return mapper.mapChild(recursion.replaceChildren(root));
  }

  /** Replaces the outermost nodes of {@code root} that are keys of {@code replacements}. */
  static <T extends SqlNode> T replaceNodes(
      T root, Map<? extends SqlNode, ? extends SqlNode> replacements) {
    return new NodeMapper() {
      @Override
      public SqlNode mapNode(SqlNode node) {
        SqlNode replacement = replacements.get(node);
        return replacement == null ? replaceChildren(node) : replacement;
      }
    }.mapChild(root);
  }

  /** Replaces the instance {@code target} in {@code root}. */
  static <T extends SqlNode> T replaceNode(T root, SqlNode target, SqlNode replacement) {
    IdentityHashMap<SqlNode, SqlNode> replacements = new IdentityHashMap<>();
    replacements.put(target, replacement);
    return replaceNodes(root, replacements);
  }
}
