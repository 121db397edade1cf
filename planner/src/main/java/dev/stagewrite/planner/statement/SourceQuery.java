package dev.stagewrite.planner.statement;

import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.assignment.JsonColumns;
import dev.stagewrite.planner.assignment.TextRetyper;
import dev.stagewrite.planner.correction.ChangeQuery;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The query of a job. That of an INSERT or a row change depends on the columns of the inputs.
 *
 * @param outline has the tables and conditions from which the inputs' directories are predicted
 * @param retyping replaces the text inputs whose inferred types would change text
 * @param lowering returns the query whose result the job writes, from all sources
 */
public record SourceQuery(
    SelectStatement outline,
    Consumer<Map<String, InputSource>> retyping,
    Function<Map<String, InputSource>, SelectStatement> lowering) {

  /** Parses the SQL of a request that {@link StatementBinder} has bound. */
  public static SourceQuery parse(Engine engine, QueryRequest request, Optional<TableHead> head) {
    if (request.mode() == WriteMode.MERGE) {
      ChangeQuery change = new ChangeQuery(engine, request.sql(), head.orElseThrow().metadata());
      return new SourceQuery(change.parseOutline(), change::retypeInputs, change::lowerStatement);
    }
    if (head.isPresent() && new TokenReader(request.sql()).isAt("INSERT")) {
      InsertQuery insert = new InsertQuery(engine, request.sql(), head.get().metadata());
      return new SourceQuery(insert.getStatement(), insert::retypeInputs, insert::assignColumns);
    }
    SelectStatement statement = SelectStatement.parse(engine, request.sql());
    List<Column> tableColumns =
        head.filter(table -> request.mode() != WriteMode.OVERWRITE)
            .map(table -> JsonColumns.listDeclaredColumns(table.metadata()))
            .orElse(List.of());
    return new SourceQuery(
        statement,
        sources ->
            TextRetyper.retypeForQuery(
                engine,
                statement.sql(),
                tableColumns,
                sources,
                /* checksTextCasts= */ request.inspection() == null),
        sources -> JsonColumns.convertResult(engine, statement, tableColumns, sources));
  }
}
