package dev.stagewrite.core.job;

import java.util.List;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;

/**
 * The rows that a job which replaces single files is about (rule 18).
 *
 * @param filterJson an Iceberg expression that is true for every row that can match, or for a
 *     compaction that can be rewritten
 * @param keyFieldIds the key of an upsert, whose matching rows have a key of its result; otherwise
 *     empty
 */
public record Rewrite(String filterJson, List<Integer> keyFieldIds) {
  /** Copies the caller's list. */
  public Rewrite {
    keyFieldIds = List.copyOf(keyFieldIds);
  }

  /**
   * Returns the rewrite of the rows that can satisfy {@code filter}, over the job's {@code schema}.
   */
  public static Rewrite ofFilter(Expression filter, Schema schema) {
    return new Rewrite(
        ExpressionParser.toJson(Binder.bind(schema.asStruct(), filter, true)), List.of());
  }

  /** Returns the rewrite of an upsert. */
  public static Rewrite ofKeys(List<Integer> keyFieldIds) {
    return new Rewrite(ExpressionParser.toJson(Expressions.alwaysTrue()), keyFieldIds);
  }

  /** Parses the filter with the job's {@code schema}. */
  public Expression parseFilter(Schema schema) {
    return ExpressionParser.fromJson(filterJson, schema);
  }

  /** Returns the ids of the fields of the job's {@code schema} that the filter compares. */
  public Set<Integer> findFilterFieldIds(Schema schema) {
    return Binder.boundReferences(schema.asStruct(), List.of(parseFilter(schema)), true);
  }
}
