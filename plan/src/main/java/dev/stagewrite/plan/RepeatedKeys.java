package dev.stagewrite.plan;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says that a stage ignores the rows of an exchange whose key no other row has, so that a batch can
 * drop them while it decodes them.
 *
 * @param saltColumn if not null, a BIGINT. A row in which it is not 0 is always needed
 * @param replacements the stage's queries without their own search for repeated keys
 */
public record RepeatedKeys(
    String viewName,
    List<String> keyColumns,
    @Nullable String saltColumn,
    Map<String, String> replacements)
    implements QueryReplacements {
  /** Returns the same statement with other {@link #replacements}. */
  public RepeatedKeys withReplacements(Map<String, String> otherReplacements) {
    return new RepeatedKeys(viewName, keyColumns, saltColumn, otherReplacements);
  }
}
