package dev.stagewrite.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A clause that applies to the result of a query's body. */
public sealed interface Modifier extends SqlNode {
  /** DISTINCT ON, or DISTINCT if {@code keys} is empty. */
  record DistinctOn(List<SqlExpression> keys) implements Modifier {
    @Override
    public DistinctOn mapChildren(NodeMapper mapper) {
      return new DistinctOn(mapper.mapList(keys));
    }
  }

  /** ORDER BY. */
  record OrderBy(List<OrderKey> keys) implements Modifier {
    @Override
    public OrderBy mapChildren(NodeMapper mapper) {
      return new OrderBy(mapper.mapKeys(keys));
    }
  }

  /** LIMIT and OFFSET. */
  record Limit(@Nullable SqlExpression count, @Nullable SqlExpression offset, boolean isPercentage)
      implements Modifier {
    @Override
    public Limit mapChildren(NodeMapper mapper) {
      return new Limit(mapper.mapOptional(count), mapper.mapOptional(offset), isPercentage);
    }
  }
}
