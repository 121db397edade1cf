package dev.stagewrite.jdbc;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Context;

/**
 * Stages each statement of a write in one call, and commits it in another. So a commit is requested
 * only for a stored job, whose outcome {@code job abort} can decide.
 *
 * @param context cancels the running call
 */
record WriteExecution(ConnectionCalls connection, Context context) {

  /** Returns the update count. {@code prepared} is the prepared statement of {@code envelope}. */
  long runWrite(Envelope envelope, PreparedStatement prepared) throws SQLException {
    List<List<String>> rows = envelope.parameterRows();
    long statementCount;
    try {
      statementCount = context.call(prepared::executeLargeUpdate);
    } catch (Exception e) {
      throw ArrowFailures.convertStagingFailure(e, envelope.scriptId());
    }
    long rowCount =
        commitStatement(envelope.toCommit(statementCount == 1 ? rows : rows.subList(0, 1)));
    for (int index = 1; index < statementCount; index++) {
      try {
        rowCount += commitStatement(stageStatement(envelope.sql(), List.of(rows.get(index))));
      } catch (SQLException e) {
        throw new SQLException(
            "The first %d of the batch's %d statements are committed. The next failed: %s"
                .formatted(index, statementCount, e.getMessage()),
            e.getSQLState(),
            e);
      }
    }
    return rowCount;
  }

  /** Stages a new job, and returns the envelope that commits it. */
  private Envelope stageStatement(String sql, List<List<String>> rows) throws SQLException {
    Envelope envelope = Envelope.of(sql, rows);
    sendEnvelope(envelope);
    return envelope.toCommit(rows);
  }

  /** A job whose view or input was replaced during its staging is staged a second time. */
  private long commitStatement(Envelope commit) throws SQLException {
    try {
      return sendEnvelope(commit);
    } catch (SQLException e) {
      if (!ArrowFailures.isOutdatedPlan(e)) {
        throw e;
      }
      return sendEnvelope(stageStatement(commit.sql(), commit.parameterRows()));
    }
  }

  private long sendEnvelope(Envelope envelope) throws SQLException {
    try {
      return context.call(
          () -> {
            PreparedStatement prepared = connection.prepareEnvelope(envelope);
            try {
              return prepared.executeLargeUpdate();
            } finally {
              StatementCalls.closeStatement(prepared);
            }
          });
    } catch (Exception e) {
      throw envelope.isCommit()
          ? ArrowFailures.convertWriteFailure(e, envelope.scriptId())
          : ArrowFailures.convertStagingFailure(e, envelope.scriptId());
    }
  }
}
