package dev.stagewrite.planner.assignment;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.BoundType;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Names the fields of an unnamed struct, which a cast matches by index, in an {@link Origin}. */
final class TupleFields {
  private static final String PREFIX = "stagewrite_field_";

  private TupleFields() {}

  static String formatName(int index) {
    return PREFIX + index;
  }

  /** Returns the index of which {@code name} is the {@link #formatName}. */
  static OptionalInt findIndex(String name) {
    return name.startsWith(PREFIX) && name.matches(PREFIX + "\\d{1,9}")
        ? OptionalInt.of(Integer.parseInt(name.substring(PREFIX.length())))
        : OptionalInt.empty();
  }

  /** Returns the name of the child {@code index} of {@code type} in an {@link Origin}. */
  static String getChildName(BoundType type, int index) {
    return switch (type.id()) {
      case "TUPLE" -> formatName(index);
      case "STRUCT" -> SqlTypes.foldName(type.children().get(index).name());
      default -> Origin.ELEMENT;
    };
  }

  /** Returns {@code position} after a cast from {@code source} to {@code target}. */
  static List<String> convertPosition(List<String> position, BoundType source, BoundType target) {
    if (position.isEmpty() || !source.containsType("TUPLE")) {
      return position;
    }
    int sourceIndex = findChildIndex(source, position.get(0));
    int targetIndex =
        source.hasId("TUPLE") || target.hasId("TUPLE")
            ? sourceIndex
            : findChildIndex(target, position.get(0));
    if (sourceIndex < 0 || targetIndex < 0 || targetIndex >= target.children().size()) {
      return position;
    }
    return Stream.concat(
            Stream.of(getChildName(target, targetIndex)),
            convertPosition(
                position.subList(1, position.size()),
                source.children().get(sourceIndex).type(),
                target.children().get(targetIndex).type())
                .stream())
        .toList();
  }

  /** Returns whether {@code position} is empty, or starts with a child of {@code type}. */
  static boolean hasPosition(BoundType type, List<String> position) {
    return position.isEmpty() || findChildIndex(type, position.get(0)) >= 0;
  }

  private static int findChildIndex(BoundType type, String name) {
    for (int index = 0; index < type.children().size(); index++) {
      if (getChildName(type, index).equals(name)) {
        return index;
      }
    }
    return -1;
  }
}
