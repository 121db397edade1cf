package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.Item;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a name or of {@code #position}. It has neither a column nor an alias if it names a
 * whole row.
 *
 * @param column the column or lambda parameter that it reads
 * @param fieldNames the struct fields that it selects from {@code column}
 * @param alias the select item that it reads
 */
record Resolution(
    Origin origin, @Nullable NamedColumn column, List<String> fieldNames, @Nullable Item alias) {
  Resolution withOrigin(Origin newOrigin) {
    return new Resolution(newOrigin, column, fieldNames, alias);
  }
}
