package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Compares the serialized source and target types of a bound cast, at every depth. */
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
          BoundPlan.INSTANT_TYPE);

  /** A list's element, a map's entry or a struct's field. Only the last can have a name. */
  private record ChildTypes(String name, JsonNode source, JsonNode target) {}

  private NanosecondConversions() {}

  static boolean hasNanoseconds(JsonNode type) {
    return type.findValuesAsText("id").stream().anyMatch(NANOSECOND_TYPES::contains);
  }

  /** Returns whether every nanosecond type in {@code source} becomes a coarser date or time. */
  static boolean dropsAllNanoseconds(JsonNode source, JsonNode target) {
    List<ChildTypes> children = listChildTypes(source, target);
    return children.isEmpty()
        ? (!hasNanoseconds(source) || COARSER_TYPES.contains(target.path("id").asText()))
        : children.stream().allMatch(child -> dropsAllNanoseconds(child.source(), child.target()));
  }

  /**
   * Returns {@code value} with a microsecond type wherever the cast would drop nanoseconds. It is
   * {@code value} itself if the cast drops none.
   */
  static String formatTruncation(String value, JsonNode source, JsonNode target) {
    List<ChildTypes> children = listChildTypes(source, target);
    String typeId = source.path("id").asText();
    if (children.isEmpty()) {
      return (NANOSECOND_TYPES.contains(typeId) && dropsAllNanoseconds(source, target))
          ? formatScalar(value, typeId)
          : value;
    }
    if (source.at("/type_info/child_type").isMissingNode()) {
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
  private static List<ChildTypes> listChildTypes(JsonNode source, JsonNode target) {
    JsonNode element = source.at("/type_info/child_type");
    if (!element.isMissingNode()) {
      return List.of(new ChildTypes("", element, target.at("/type_info/child_type")));
    }
    List<ChildTypes> children = new ArrayList<>();
    JsonNode targetFields = target.at("/type_info/child_types");
    if (source.path("id").asText().matches("STRUCT|TUPLE")) {
      for (JsonNode field : source.at("/type_info/child_types")) {
        String name = field.path("first").asText();
        JsonNode targetField =
            (name.isEmpty() || targetFields.at("/0/first").asText().isEmpty())
                ? targetFields.path(children.size())
                : targetFields
                    .valueStream()
                    .filter(other -> other.path("first").asText().equalsIgnoreCase(name))
                    .findFirst()
                    .orElse(targetFields.path(-1));
        children.add(new ChildTypes(name, field.path("second"), targetField.path("second")));
      }
    }
    return children;
  }
}
