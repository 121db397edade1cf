package dev.stagewrite.planner.statement;

import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.correction.ChangeQuery;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * The query of a job. That of an INSERT or a row change depends on the columns of the inputs.
 *
 * @param outline has the tables and conditions from which the inputs' directories are predicted
 * @param lowering returns the query whose result the job writes, from the request's inputs and the
 *     other sources
 */
public record SourceQuery(
    SelectStatement outline,
    BiFunction<Map<String, InputSource>, Map<String, InputSource>, SelectStatement> lowering) {

  /** Parses the SQL of a request that {@link StatementBinder} has bound. */
  public static SourceQuery parse(Engine engine, QueryRequest request, Optional<TableHead> head) {
    if (request.mode() == WriteMode.MERGE) {
      ChangeQuery change =
          new ChangeQuery(engine, request.sql(), head.orElseThrow().metadata().schema());
      return new SourceQuery(change.parseOutline(), change::lowerStatement);
    }
    if (head.isPresent() && new TokenReader(request.sql()).isAt("INSERT")) {
      InsertQuery insert = new InsertQuery(engine, request.sql(), head.get().metadata().schema());
      return new SourceQuery(
          insert.getStatement(), (inputs, others) -> insert.assignColumns(inputs));
    }
    SelectStatement statement = SelectStatement.parse(engine, request.sql());
    return new SourceQuery(statement, (inputs, others) -> statement);
  }
}
