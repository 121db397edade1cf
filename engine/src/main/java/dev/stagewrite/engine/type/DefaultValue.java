package dev.stagewrite.engine.type;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The value of a field in the files that lack it, and those of its nested fields.
 *
 * @param text is cast to the field's type; null is NULL
 */
public record DefaultValue(@Nullable String text, Map<String, DefaultValue> children) {
  public static final DefaultValue NULL = new DefaultValue(null, Map.of());

  /** Returns the default of the child that a nested SQL type has under {@code name}. */
  public DefaultValue getChild(String name) {
    return children.getOrDefault(name, NULL);
  }
}
