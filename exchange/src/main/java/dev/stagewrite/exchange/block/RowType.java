package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.LogicalTypes;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.plan.ExchangeColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBTableFunctionBindInfo;

/** The columns of an exchange, as the types of one engine. */
public final class RowType implements AutoCloseable {
  private final List<ExchangeColumn> columns;
  private final List<DuckDBLogicalType> types = new ArrayList<>();
  private final List<ByteBuffer> typeHandles = new ArrayList<>();
  private final List<VectorLayout> layouts = new ArrayList<>();

  /** Resolves {@code columns}. No other statement of {@code engine} may be running. */
  public RowType(Engine engine, List<ExchangeColumn> columns) {
    this.columns = columns;
    String sql =
        columns.stream()
            .map(ExchangeColumn::typedNull)
            .collect(Collectors.joining(", ", "SELECT ", ""));
    try (ResultStream result = new ResultStream(engine, sql)) {
      result.readChunks(
          (vectors, rowCount) -> {
            for (int index = 0; index < columns.size(); index++) {
              layouts.add(VectorLayout.of(vectors.apply(index)));
              typeHandles.add(
                  NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vectors.apply(index)));
              types.add(LogicalTypes.copyType(vectors.apply(index)));
            }
          });
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  List<ColumnBuffer> createBuffers() {
    return layouts.stream().map(VectorLayout::createBuffer).toList();
  }

  /** Returns an empty vector for each column. The caller destroys them. */
  List<ByteBuffer> createVectors() {
    return typeHandles.stream().map(NativeFunction.CREATE_VECTOR::callForBuffer).toList();
  }

  List<VectorLayout> getLayouts() {
    return layouts;
  }

  /**
   * Tells the buffers of strings which vectors are ENUMs. It refuses any other difference in
   * layout, since the buffers would misread the memory.
   */
  void prepareBuffers(List<ColumnBuffer> buffers, IntFunction<ByteBuffer> vectors) {
    for (int index = 0; index < layouts.size(); index++) {
      List<byte[]> labels = null;
      if (buffers.get(index) instanceof StringColumnBuffer strings) {
        labels = VectorLayout.findEnumLabels(vectors.apply(index));
        strings.setEnumLabels(labels);
      }
      VectorLayout layout = VectorLayout.of(vectors.apply(index));
      if (labels == null && !layout.equals(layouts.get(index))) {
        throw new IllegalStateException(
            columns.get(index) + " has " + layout + "; expected " + layouts.get(index));
      }
    }
  }

  void declareColumns(DuckDBTableFunctionBindInfo info) {
    for (int index = 0; index < columns.size(); index++) {
      info.addResultColumn(columns.get(index).name(), types.get(index));
    }
  }

  @Override
  public void close() {
    types.forEach(DuckDBLogicalType::close);
    typeHandles.forEach(NativeFunction.DESTROY_LOGICAL_TYPE::call);
    typeHandles.clear();
  }
}
