package dev.stagewrite.query.statement;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import java.util.List;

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

  /**
   * The job of a statement that writes a table.
   *
   * @param alternatives the requests that an earlier run can have made, since the inputs that a job
   *     gets depend on its table's stored checks
   */
  record RunJob(QueryRequest request, List<QueryRequest> alternatives) implements StatementPlan {}

  /** A change that is not a job. */
  record ApplyChange(WarehouseChange change) implements StatementPlan {}

  /** A statement whose condition, such as IF EXISTS, does not hold. */
  record ChangeNothing(String reason) implements StatementPlan {}
}
