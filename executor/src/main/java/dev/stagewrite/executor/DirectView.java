package dev.stagewrite.executor;

import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.Sql;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A view whose rows {@code reader} can deliver without a query, which would copy every value. */
record DirectView(
    String name, List<String> columnNames, Consumer<ResultStream.ChunkConsumer> reader) {
  /**
   * Returns whether {@code sql} does nothing but give the first columns the {@code resultNames}.
   */
  boolean isRenamedBy(String sql, List<String> resultNames) {
    return resultNames.size() <= columnNames.size()
        && IntStream.range(0, resultNames.size())
            .mapToObj(
                index ->
                    columnNames.get(index) + " AS " + Sql.quoteIdentifier(resultNames.get(index)))
            .collect(Collectors.joining(", ", "SELECT ", " FROM " + name))
            .equals(sql);
  }
}
