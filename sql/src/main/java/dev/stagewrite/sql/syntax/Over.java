package dev.stagewrite.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The OVER clause of a window call.
 *
 * @param ignoresNulls null unless the call states IGNORE NULLS or RESPECT NULLS
 */
public record Over(
    List<SqlExpression> partitionKeys,
    List<OrderKey> orderKeys,
    Bound start,
    Bound end,
    Exclusion exclusion,
    @Nullable Boolean ignoresNulls) {
  /** One end of a frame. Only the EXPR types have an offset. */
  public record Bound(BoundaryType type, @Nullable SqlExpression offset) {}

  /** The types of frame bounds, by DuckDB's names. */
  public enum BoundaryType {
    UNBOUNDED_PRECEDING,
    UNBOUNDED_FOLLOWING,
    CURRENT_ROW_RANGE,
    CURRENT_ROW_ROWS,
    CURRENT_ROW_GROUPS,
    EXPR_PRECEDING_ROWS,
    EXPR_FOLLOWING_ROWS,
    EXPR_PRECEDING_RANGE,
    EXPR_FOLLOWING_RANGE,
    EXPR_PRECEDING_GROUPS,
    EXPR_FOLLOWING_GROUPS
  }

  /** The EXCLUDE clause of a frame. */
  public enum Exclusion {
    NO_OTHER,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  Over mapExpressions(NodeMapper mapper) {
    return new Over(
        mapper.mapList(partitionKeys),
        mapper.mapKeys(orderKeys),
        new Bound(start.type(), mapper.mapOptional(start.offset())),
        new Bound(end.type(), mapper.mapOptional(end.offset())),
        exclusion,
        ignoresNulls);
  }
}
