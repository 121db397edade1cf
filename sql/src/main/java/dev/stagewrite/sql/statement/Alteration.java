package dev.stagewrite.sql.statement;

import java.util.List;
import java.util.Map;

/** The change of an ALTER TABLE. A {@code path} is a column, or a field of a struct column. */
public sealed interface Alteration {

  /** ADD COLUMN. */
  record AddColumn(List<String> path, String typeSql, boolean ignoresPresence)
      implements Alteration {}

  /** DROP COLUMN. */
  record DropColumn(List<String> path, boolean ignoresAbsence) implements Alteration {}

  /** RENAME COLUMN. */
  record RenameColumn(List<String> path, String newName) implements Alteration {}

  /** ALTER COLUMN TYPE. */
  record WidenColumn(List<String> path, String typeSql) implements Alteration {}

  /** ALTER COLUMN DROP NOT NULL. */
  record AllowNulls(List<String> path) implements Alteration {}

  /** COMMENT ON COLUMN. An empty comment removes the present one. */
  record SetComment(List<String> path, String comment) implements Alteration {}

  /** SET PARTITIONED BY, or RESET if {@code fields} is empty. */
  record SetPartitioning(String fields) implements Alteration {}

  /** SET SORTED BY, or RESET if {@code terms} is empty. */
  record SetSortOrder(String terms) implements Alteration {}

  /** SET or RESET of properties. An empty value removes its property. */
  record SetProperties(Map<String, String> changes) implements Alteration {}
}
