package dev.stagewrite.planner.statement;

import dev.stagewrite.core.storage.RecordFormat;
import org.jspecify.annotations.Nullable;

/**
 * The stored text of a view or macro.
 *
 * @param sql null once it is dropped, so that every change is one conditional write
 * @param statementId the statement that wrote this record
 */
public record Definition(@Nullable String sql, String statementId) {

  public static final RecordFormat<Definition> FORMAT =
      RecordFormat.of("definition", Definition.class);
}
