package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.exchange.ExchangeFile;
import dev.stagewrite.query.exchange.ExchangeWriter;
import dev.stagewrite.query.exchange.ParquetExchange;
import dev.stagewrite.query.exchange.block.RowType;
import dev.stagewrite.query.plan.ExchangeSink;
import dev.stagewrite.query.plan.StagePlan;
import org.jspecify.annotations.Nullable;

/** Writes an attempt's rows as one exchange object. */
final class ExchangeUpload implements BatchSink {
  private final Attempt attempt;
  private final StagePlan stage;
  private final ScratchSpace scratchSpace;
  private final long heapLimitBytes;
  private volatile @Nullable ExchangeFile file;

  ExchangeUpload(Attempt attempt, StagePlan stage, ScratchSpace scratchSpace, long heapLimitBytes) {
    this.attempt = attempt;
    this.stage = stage;
    this.scratchSpace = scratchSpace;
    this.heapLimitBytes = heapLimitBytes;
  }

  @Override
  public void computeOutput(BatchQuery query) {
    ExchangeSink sink = (ExchangeSink) stage.sink();
    if (sink.isParquet()) {
      query.prepareQuery(stage.sql());
      file = ParquetExchange.writeRows(query.getEngine().getEngine(), sink, stage.sql());
    } else {
      RowType rowType = query.getEngine().getRowType(sink);
      file =
          ExchangeWriter.writeRows(
              query.prepareQuery(ExchangeWriter.formatQuery(sink, stage.sql())),
              rowType,
              stage,
              scratchSpace,
              heapLimitBytes);
    }
  }

  @Override
  public long getSizeBytes() {
    ExchangeFile current = file;
    return current == null ? 0 : current.payload().getSizeBytes();
  }

  @Override
  public JsonNode uploadFiles() {
    ExchangeFile current = requireNonNull(file);
    if (current.rowCount() > 0) {
      attempt.writeFile(current.payload(), FileMetrics.ofRowCount(current.rowCount()));
    }
    return current.description();
  }

  @Override
  public void close() {
    ExchangeFile current = file;
    if (current != null) {
      current.cleanup().run();
    }
  }
}
