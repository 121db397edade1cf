package dev.stagewrite.sparktests;

import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;

/** Injects faults into the tasks of a write stage. */
final class TaskFaults {
  /** Matches the name of a fragment record: batch index, write id and task attempt id. */
  static final String RECORD_PATTERN = "\\d+-[0-9a-f-]{36}-\\d+";

  private TaskFaults() {}

  /**
   * Runs on the executor when a task has passed its last row to the writer. It may block, throw or
   * halt.
   */
  interface Fault extends Serializable {
    void injectFault(TaskContext context) throws IOException;
  }

  static Dataset<Row> addFault(Dataset<Row> rows, Fault fault) {
    MapPartitionsFunction<Row, Row> function =
        input ->
            new Iterator<>() {
              private boolean isInjected;

              @Override
              public boolean hasNext() {
                if (!input.hasNext() && !isInjected) {
                  isInjected = true;
                  try {
                    fault.injectFault(TaskContext.get());
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }
                return input.hasNext();
              }

              @Override
              public Row next() {
                return input.next();
              }
            };
    return rows.mapPartitions(function, Encoders.row(rows.schema()));
  }

  /** Returns true for the first call with {@code marker} in any process. */
  static boolean claimMarker(String marker) throws IOException {
    return new File(marker).createNewFile();
  }
}
