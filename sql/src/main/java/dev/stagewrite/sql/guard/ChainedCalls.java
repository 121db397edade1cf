package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Turns {@code x.f(y)} into {@code f(x, y)}, so that every rule sees all arguments of a call. The
 * parser stores {@code x} as the qualifier of the function's name, and the binder reads only the
 * first and the last part of a longer qualifier.
 */
public final class ChainedCalls {
  private static final Pattern SCHEMA_PATTERN =
      Pattern.compile("(?i)main|system|memory|temp|pg_catalog|information_schema");

  private ChainedCalls() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(Call.class, ChainedCalls::isChained, ChainedCalls::unchainCall);
  }

  private static List<String> getQualifier(Call call) {
    return call.path().subList(0, call.path().size() - 1);
  }

  private static boolean isChained(Call call) {
    return call.over() == null
        && !getQualifier(call).stream().allMatch(SCHEMA_PATTERN.asMatchPredicate());
  }

  private static Call unchainCall(Call call) {
    List<Item> arguments = new ArrayList<>(call.arguments());
    arguments.add(0, new Item(new ColumnReference(getQualifier(call))));
    return call.withPath(List.of(call.getName())).withArguments(arguments);
  }
}
