package dev.stagewrite.planner.scan;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads the constants and casts of an exported plan. */
public final class Constants {
  private Constants() {}

  /** Returns the text of a constant, which is the cast of a literal other than NULL. */
  public static Optional<String> findLiteral(SqlExpression node) {
    return (node instanceof Cast cast
            && cast.operand() instanceof Literal literal
            && Set.of(Literal.Kind.STRING, Literal.Kind.INTEGER, Literal.Kind.NUMERIC)
                .contains(literal.kind()))
        ? Optional.of(literal.text())
        : Optional.empty();
  }

  /** Returns the target type of {@code cast}. */
  public static SqlType getCastType(Cast cast) {
    List<String> parameters =
        cast.type().findNodes(Literal.class).stream().map(Literal::text).toList();
    String name = cast.type().getName();
    if (name.equals("DECIMAL") && parameters.size() == 2) {
      return SqlType.parse(name + "(" + String.join(",", parameters) + ")");
    }
    return name.equals("TIMESTAMP_US") ? SqlType.TIMESTAMP : SqlType.parse(name);
  }
}
