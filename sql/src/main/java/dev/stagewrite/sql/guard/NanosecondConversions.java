package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.BoundType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Compares the source and target types of a bound cast, at every depth. */
final class NanosecondConversions {
  private static final Set<String> NANOSECOND_TYPES =
      Set.of("TIMESTAMP_NS", "TIMESTAMPTZ_NS", "TIME_NS");
  private static final Set<String> COARSER_TYPES =
      Set.of(
          "DATE",
          "TIME",
          "TIME WITH TIME ZONE",
          "TIMESTAMP",
          "TIMESTAMP_S",
          "TIMESTAMP_SEC",
          "TIMESTAMP_MS",
          BoundType.TIMESTAMPTZ);

  /** The target of a value that the cast drops, or converts as a part of its parent. */
  private static final BoundType NO_TYPE = new BoundType("", "", "", 0, 0, List.of());

  /** A list's element, a map's entry or a struct's field. Only the last can have a name. */
  private record ChildTypes(String name, BoundType source, BoundType target) {}

  private NanosecondConversions() {}

  static boolean hasNanoseconds(BoundType type) {
    return type.streamTypes().map(BoundType::id).anyMatch(NANOSECOND_TYPES::contains);
  }

  /** Returns whether every nanosecond type in {@code source} becomes a coarser date or time. */
  static boolean dropsAllNanoseconds(BoundType source, BoundType target) {
    List<ChildTypes> children = listChildTypes(source, target);
    return children.isEmpty()
        ? (!hasNanoseconds(source) || COARSER_TYPES.contains(target.id()))
        : children.stream().allMatch(child -> dropsAllNanoseconds(child.source(), child.target()));
  }

  /**
   * Returns {@code value} with a microsecond type wherever the cast would drop nanoseconds. It is
   * {@code value} itself if the cast drops none.
   */
  static String formatTruncation(String value, BoundType source, BoundType target) {
    List<ChildTypes> children = listChildTypes(source, target);
    String typeId = source.id();
    if (children.isEmpty()) {
      return (NANOSECOND_TYPES.contains(typeId) && dropsAllNanoseconds(source, target))
          ? formatScalar(value, typeId)
          : value;
    }
    if (source.hasId("STRUCT", "TUPLE")) {
      return formatStruct(value, children);
    }
    String element =
        formatTruncation("stagewrite_element", children.get(0).source(), children.get(0).target());
    if (element.equals("stagewrite_element")) {
      return value;
    }
    return (typeId.equals("MAP")
            ? "map_from_entries(list_transform(map_entries(%s), lambda stagewrite_element: %s))"
            : "list_transform(%s, lambda stagewrite_element: %s)")
        .formatted(value, element);
  }

  /** An infinite timestamp has no epoch. */
  static String formatScalar(String value, String typeId) {
    if (typeId.equals("TIME_NS")) {
      return "left(" + value + "::VARCHAR, 15)::TIME";
    }
    return "coalesce(make_TYPE((epoch_ns(?) - (epoch_ns(?) % 1000 + 1000) % 1000) // 1000), ?::TYPE)"
        .replace("TYPE", typeId.equals("TIMESTAMP_NS") ? "timestamp" : "timestamptz")
        .replace("?", value);
  }

  private static String formatStruct(String value, List<ChildTypes> fields) {
    boolean isNamed = !fields.get(0).name().isEmpty();
    StringJoiner struct = new StringJoiner(", ", isNamed ? "struct_pack(" : "row(", ")");
    boolean isChanged = false;
    for (int index = 0; index < fields.size(); index++) {
      ChildTypes field = fields.get(index);
      String original = "struct_extract_at(" + value + ", " + (index + 1) + ")";
      String truncated = formatTruncation(original, field.source(), field.target());
      isChanged |= !truncated.equals(original);
      struct.add((isNamed ? Sql.quoteIdentifier(field.name()) + " := " : "") + truncated);
    }
    return isChanged ? "CASE WHEN " + value + " IS NOT NULL THEN " + struct + " END" : value;
  }

  /** Fields are matched by name, or by index if either struct is unnamed. */
  private static List<ChildTypes> listChildTypes(BoundType source, BoundType target) {
    if (source.hasId("UNION")) {
      return List.of();
    }
    List<ChildTypes> children = new ArrayList<>();
    for (BoundType.Field field : source.children()) {
      Stream<BoundType.Field> matches =
          (field.name().isEmpty()
                  || target.children().stream().allMatch(other -> other.name().isEmpty()))
              ? target.children().stream().skip(children.size())
              : target.children().stream()
                  .filter(other -> other.name().equalsIgnoreCase(field.name()));
      children.add(
          new ChildTypes(
              field.name(),
              field.type(),
              matches.findFirst().map(BoundType.Field::type).orElse(NO_TYPE)));
    }
    return children;
  }
}
