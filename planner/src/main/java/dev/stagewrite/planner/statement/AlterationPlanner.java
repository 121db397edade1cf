package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.DefinitionEditor;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Alteration;
import dev.stagewrite.sql.statement.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Returns the definition that the table {@code name} has after an ALTER TABLE on {@code head}. */
record AlterationPlanner(Engine engine, Table table, TableHead head, QualifiedName name) {

  TableDefinition planAlteration(Alteration alteration) {
    DefinitionEditor editor = new DefinitionEditor(table, head);
    if (alteration instanceof Alteration.SetPartitioning change) {
      return editor.changePartitioning(change.fields());
    }
    if (alteration instanceof Alteration.SetSortOrder change) {
      return editor.changeSortOrder(change.terms());
    }
    return editor.changeSchema(update -> updateSchema(update, alteration));
  }

  private void updateSchema(UpdateSchema update, Alteration alteration) {
    if (alteration instanceof Alteration.AddColumn add) {
      List<String> parent = add.path().subList(0, add.path().size() - 1);
      if (!add.ignoresPresence() || findColumn(add.path()).isEmpty()) {
        update.addColumn(
            parent.isEmpty() ? null : getColumn(parent),
            add.path().get(parent.size()),
            parseType(add.path(), add.typeSql()));
      }
    } else if (alteration instanceof Alteration.DropColumn drop) {
      if (!drop.ignoresAbsence() || findColumn(drop.path()).isPresent()) {
        update.deleteColumn(getColumn(drop.path()));
      }
    } else if (alteration instanceof Alteration.RenameColumn rename) {
      update.renameColumn(getColumn(rename.path()), rename.newName());
    } else if (alteration instanceof Alteration.WidenColumn widen) {
      widenColumn(update, getColumn(widen.path()), parseType(widen.path(), widen.typeSql()));
    } else if (alteration instanceof Alteration.AllowNulls change) {
      update.makeColumnOptional(getColumn(change.path()));
    } else if (alteration instanceof Alteration.SetComment change) {
      update.updateColumnDoc(
          getColumn(change.path()), change.comment().isEmpty() ? null : change.comment());
    }
  }

  private void widenColumn(UpdateSchema update, String column, Type type) {
    Type oldType = head.metadata().schema().findType(column);
    if (!type.isPrimitiveType() || !TypeUtil.isPromotionAllowed(oldType, type.asPrimitiveType())) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' of table %s cannot change from %s to %s without rewriting its files. Only INTEGER to BIGINT, FLOAT to DOUBLE and a higher DECIMAL precision can; otherwise use CREATE OR REPLACE TABLE AS",
          column, name, oldType, type);
    }
    update.updateColumn(column, type.asPrimitiveType());
  }

  /** Returns the column's name as the schema spells it. */
  private Optional<String> findColumn(List<String> path) {
    Schema schema = head.metadata().schema();
    return Optional.ofNullable(schema.caseInsensitiveFindField(String.join(".", path)))
        .filter(field -> hasPath(schema, field, path))
        .map(field -> schema.findColumnName(field.fieldId()));
  }

  /** Iceberg joins a path with dots, so it takes the name {@code "a.b"} for a field of a struct. */
  private static boolean hasPath(Schema schema, Types.NestedField field, List<String> path) {
    Map<Integer, Integer> parentIds = TypeUtil.indexParents(schema.asStruct());
    int index = path.size() - 1;
    // The path may omit the element of a list and the value of a map.
    for (Integer id = field.fieldId(); id != null && index >= 0; id = parentIds.get(id)) {
      if (schema.findField(id).name().equalsIgnoreCase(path.get(index))) {
        index--;
      }
    }
    return index < 0;
  }

  private String getColumn(List<String> path) {
    return findColumn(path)
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Table %s has no column '%s'; its columns are %s",
                    name,
                    String.join(".", path),
                    head.metadata().schema().columns().stream()
                        .map(Types.NestedField::name)
                        .toList()));
  }

  private Type parseType(List<String> path, String typeSql) {
    String sql =
        "SELECT CAST(NULL AS %s) AS %s"
            .formatted(typeSql, Sql.quoteIdentifier(String.join(".", path)));
    return OutputTypes.toSchema(
            engine,
            SelectStatement.parse(engine, sql).sql(),
            TableProperties.supportsNanoseconds(Optional.of(head), Map.of()))
        .columns()
        .get(0)
        .type();
  }
}
