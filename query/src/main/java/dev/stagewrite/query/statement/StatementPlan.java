package dev.stagewrite.query.statement;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;

/** What remains to be done for a statement, once it is parsed and its names are resolved. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(StatementPlan.ReturnRows.class),
  @JsonSubTypes.Type(StatementPlan.RunQuery.class),
  @JsonSubTypes.Type(StatementPlan.ExplainJob.class),
  @JsonSubTypes.Type(StatementPlan.RunJob.class),
  @JsonSubTypes.Type(StatementPlan.ApplyChange.class),
  @JsonSubTypes.Type(StatementPlan.ChangeNothing.class)
})
public sealed interface StatementPlan {

  /** The result of SHOW or DESCRIBE. */
  record ReturnRows(QueryResult result) implements StatementPlan {}

  /** An inspection. */
  record RunQuery(QueryRequest request) implements StatementPlan {}

  /** The job that EXPLAIN plans. */
  record ExplainJob(QueryRequest request) implements StatementPlan {}

  /** The job of a statement that writes a table. */
  record RunJob(QueryRequest request) implements StatementPlan {}

  /** A change that is not a job. */
  record ApplyChange(WarehouseChange change) implements StatementPlan {}

  /** A statement whose condition, such as IF EXISTS, does not hold. */
  record ChangeNothing(String reason) implements StatementPlan {}
}
