package dev.stagewrite.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a stage ignores the rows of an exchange whose key no other row has, so that a batch can
 * drop them while it decodes them.
 *
 * @param saltColumn if not null, a BIGINT. A row in which it is not 0 is always needed
 */
public record RepeatedKeys(String viewName, List<String> keyColumns, @Nullable String saltColumn) {}
