package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.TableHead;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortField;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Types;

/** Chooses the sort order of a job's files. */
public final class SortOrderAssigner {
  private static final Pattern TERM_PATTERN =
      Pattern.compile(
          "\\G\\s*(?<column>\"(?:[^\"]|\"\")+\"|[^\"(),\\s]+)(?:\\s+(?<direction>ASC|DESC))?(?:\\s+NULLS\\s+(?<nulls>FIRST|LAST))?\\s*(?:,|$)",
          Pattern.CASE_INSENSITIVE);

  private SortOrderAssigner() {}

  /** Parses terms such as {@code customer_id, event_time DESC}. Empty text means unsorted. */
  public static SortOrder parseOrder(Schema schema, String text) {
    SortOrder.Builder builder = SortOrder.builderFor(schema);
    Set<Integer> fieldIds = new HashSet<>();
    String terms = text.strip();
    Matcher matcher = TERM_PATTERN.matcher(terms);
    for (int offset = 0; offset < terms.length(); offset = matcher.end()) {
      if (!matcher.find()) {
        throw StagewriteException.ofInvalidInput(
            "Sort term '%s' is invalid: expected COLUMN [ASC|DESC] [NULLS FIRST|LAST]",
            terms.substring(offset).strip());
      }
      Types.NestedField field =
          PartitionSpecAssigner.findSource(schema, matcher.group("column"), "Sort");
      String name = schema.findColumnName(field.fieldId());
      if (!isSortable(schema, field) || !fieldIds.add(field.fieldId())) {
        throw StagewriteException.ofInvalidInput(
            "Cannot sort by column '%s' of type %s: expected a primitive column outside lists and maps, named once",
            name, field.type());
      }
      builder.sortBy(
          name,
          "DESC".equalsIgnoreCase(matcher.group("direction"))
              ? SortDirection.DESC
              : SortDirection.ASC,
          "FIRST".equalsIgnoreCase(matcher.group("nulls"))
              ? NullOrder.NULLS_FIRST
              : NullOrder.NULLS_LAST);
    }
    return builder.build();
  }

  /** Returns the longest prefix of the table's sort order whose columns {@code schema} has. */
  public static SortOrder inheritOrder(Schema schema, Optional<TableHead> head) {
    SortOrder tableOrder =
        head.map(table -> table.metadata().sortOrder()).orElse(SortOrder.unsorted());
    SortOrder.Builder builder = SortOrder.builderFor(schema);
    for (SortField term : tableOrder.fields()) {
      Types.NestedField field =
          schema.caseInsensitiveFindField(tableOrder.schema().findColumnName(term.sourceId()));
      if (field == null || !term.transform().isIdentity() || !isSortable(schema, field)) {
        break;
      }
      builder.sortBy(schema.findColumnName(field.fieldId()), term.direction(), term.nullOrder());
    }
    return builder.build();
  }

  private static boolean isSortable(Schema schema, Types.NestedField field) {
    return field.type().isPrimitiveType() && schema.accessorForField(field.fieldId()) != null;
  }
}
