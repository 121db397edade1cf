package dev.stagewrite.sql.syntax;

import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or join in a FROM clause.
 *
 * @param alias empty if it has none
 */
public record FromItem(
    TableSource source, String alias, List<String> columnAliases, @Nullable Sample sample)
    implements SqlNode {
  public FromItem(TableSource source) {
    this(source, "", List.of(), null);
  }

  /** Returns the name that qualifies the columns; empty if there is none. */
  public String getName() {
    if (!alias.isEmpty()) {
      return alias;
    }
    if (source instanceof TableFunction function && function.call() instanceof Call call) {
      return call.getName();
    }
    return source instanceof NamedTable table ? table.getName() : "";
  }

  /** Returns the tables that this item joins, or this item. */
  public List<FromItem> listTables() {
    return source instanceof JoinedTables join
        ? Stream.concat(join.left().listTables().stream(), join.right().listTables().stream())
            .toList()
        : List.of(this);
  }

  /** Returns {@link #listTables} without those that a semi-join or anti-join takes out of scope. */
  public List<FromItem> listVisibleTables() {
    return source instanceof JoinedTables join
        ? join.listVisibleSides().stream()
            .flatMap(side -> side.listVisibleTables().stream())
            .toList()
        : List.of(this);
  }

  public FromItem withAlias(String newAlias) {
    return new FromItem(source, newAlias, columnAliases, sample);
  }

  public FromItem withoutSample() {
    return new FromItem(source, alias, columnAliases, null);
  }

  @Override
  public FromItem mapChildren(NodeMapper mapper) {
    return new FromItem(mapper.mapChild(source), alias, columnAliases, sample);
  }
}
