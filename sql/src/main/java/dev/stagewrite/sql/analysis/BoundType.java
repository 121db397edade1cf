package dev.stagewrite.sql.analysis;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The type of a bound expression.
 *
 * @param id DuckDB's name without parameters, such as DECIMAL or LIST
 * @param alias JSON for that kind of VARCHAR; usually empty
 * @param children the element of a list, array or map, or the fields of a struct, tuple or union
 */
public record BoundType(
    String id, String alias, String collation, int precision, int scale, List<Field> children) {
  public static final String TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE";

  /** A child type. Only the field of a struct or union has a name. */
  public record Field(String name, BoundType type) {}

  public boolean hasId(String... ids) {
    return Arrays.asList(ids).contains(id);
  }

  /** Returns false for JSON, which has its own casts. */
  public boolean isText() {
    return hasId("VARCHAR") && !alias.equals("JSON");
  }

  /** Returns this type and the types nested in it, each before its children. */
  public Stream<BoundType> streamTypes() {
    return Stream.concat(
        Stream.of(this), children.stream().flatMap(child -> child.type().streamTypes()));
  }

  /** Returns the number of {@link #streamTypes} that have one of {@code ids}. */
  public long countTypes(String... ids) {
    return streamTypes().filter(type -> type.hasId(ids)).count();
  }

  public boolean containsType(String... ids) {
    return countTypes(ids) > 0;
  }
}
