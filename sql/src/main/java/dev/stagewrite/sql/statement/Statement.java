package dev.stagewrite.sql.statement;

import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One statement. A query in it stays the user's text, so that errors can quote that. */
public sealed interface Statement
    permits Statement.Select,
        Statement.Explain,
        Statement.Describe,
        Statement.ShowCreate,
        Statement.ShowObjects,
        Statement.ShowNamespaces,
        Statement.CreateNamespace,
        Statement.CreateDefinition,
        Statement.Drop,
        Statement.Write {

  /** The kinds of object that a namespace has. */
  enum ObjectKind {
    TABLE,
    VIEW,
    MACRO
  }

  /** What CREATE does if the object exists. */
  enum IfExists {
    FAIL,
    SKIP,
    REPLACE
  }

  /** A statement that runs as one job, and publishes one version of its table. */
  sealed interface Write extends Statement permits CreateTable, Insert, AlterTable, RowChange {
    QualifiedName table();
  }

  /** A query, or SUMMARIZE or DESCRIBE of one. */
  record Select(String sql) implements Statement {}

  /** EXPLAIN of the statement {@code sql}. */
  record Explain(String sql) implements Statement {}

  /** DESCRIBE of a table, view or input. {@code sql} is the whole statement. */
  record Describe(QualifiedName name, String sql) implements Statement {}

  /** SHOW CREATE TABLE, VIEW or MACRO. */
  record ShowCreate(ObjectKind kind, QualifiedName name) implements Statement {}

  /** SHOW TABLES, VIEWS or MACROS. A null {@code namespace} means all. */
  record ShowObjects(ObjectKind kind, @Nullable QualifiedName namespace) implements Statement {}

  /** SHOW SCHEMAS. */
  record ShowNamespaces() implements Statement {}

  /** CREATE SCHEMA. */
  record CreateNamespace(QualifiedName name) implements Statement {}

  /**
   * CREATE VIEW, or CREATE MACRO. {@code sql} is a query, or {@code (parameters) AS expression}.
   */
  record CreateDefinition(ObjectKind kind, QualifiedName name, IfExists ifExists, String sql)
      implements Statement {}

  /** DROP TABLE, VIEW or MACRO. */
  record Drop(ObjectKind kind, QualifiedName name, boolean ignoresAbsence) implements Statement {}

  /**
   * CREATE TABLE, with either {@code columns} or a {@code query}.
   *
   * @param partitionFields as {@code --partition-by} takes them; null without that clause
   * @param sortTerms as {@code --sort-by} takes them; null without that clause
   */
  record CreateTable(
      QualifiedName table,
      IfExists ifExists,
      List<ColumnDefinition> columns,
      @Nullable String partitionFields,
      @Nullable String sortTerms,
      Map<String, String> properties,
      @Nullable String query)
      implements Write {}

  /** A column of CREATE TABLE. */
  record ColumnDefinition(String name, String typeSql, boolean isRequired) {}

  /**
   * INSERT.
   *
   * @param columns empty for all columns of the table
   * @param isByPosition whether the statement says BY POSITION, or the parser added the outermost
   *     star of {@code query}
   */
  record Insert(
      QualifiedName table,
      List<String> columns,
      boolean isByName,
      boolean isByPosition,
      String query)
      implements Write {
    /** Returns this statement with another target and query. */
    public String formatSql(String tableSql, String querySql) {
      return "INSERT INTO %s %s %s %s"
          .formatted(
              tableSql,
              isByName ? "BY NAME" : isByPosition ? "BY POSITION" : "",
              columns.isEmpty()
                  ? ""
                  : columns.stream()
                      .map(Sql::quoteIdentifier)
                      .collect(Collectors.joining(", ", "(", ")")),
              querySql);
    }
  }

  /** ALTER TABLE, or COMMENT ON. */
  record AlterTable(QualifiedName table, boolean ignoresAbsence, Alteration alteration)
      implements Write {}
}
