package dev.stagewrite.spark;

import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;

/** The target of one execution of a write's query. */
final class ExecutionTable implements SupportsWrite, WriteBuilder, Write {
  private final JobRequest request;
  private final Supplier<BatchWrite> sinkFactory;

  /** Calls {@code sinkFactory} on the query's thread, after planning and before any stage. */
  ExecutionTable(JobRequest request, Supplier<BatchWrite> sinkFactory) {
    this.request = request;
    this.sinkFactory = sinkFactory;
  }

  @Override
  public String name() {
    return request.options().location().uri();
  }

  @Override
  @SuppressWarnings("deprecation") // Spark 4.1 still declares it abstract.
  public StructType schema() {
    return request.schema();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_WRITE, TableCapability.ACCEPT_ANY_SCHEMA);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return this;
  }

  @Override
  public Write build() {
    return this;
  }

  @Override
  public BatchWrite toBatch() {
    return sinkFactory.get();
  }
}
