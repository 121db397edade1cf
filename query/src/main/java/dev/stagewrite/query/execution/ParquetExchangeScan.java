package dev.stagewrite.query.execution;

import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.ScratchSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** One partition of the exchange of a job of format version 1. */
final class ParquetExchangeScan implements BatchSource {
  private final List<Path> paths = new ArrayList<>();
  private final String viewName;
  private final String viewSql;

  /** {@code fetcher} fills the files that its argument creates, and returns the view's query. */
  ParquetExchangeScan(
      String viewName, ScratchSpace scratchSpace, Function<Supplier<Path>, String> fetcher) {
    this.viewName = viewName;
    try {
      viewSql = fetcher.apply(() -> createFile(scratchSpace));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private Path createFile(ScratchSpace scratchSpace) {
    try {
      paths.add(scratchSpace.createInputFile());
      return paths.get(paths.size() - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    query.addView(viewName, viewSql);
    statements.run();
  }

  @Override
  public long countRows() {
    return 0;
  }

  @Override
  public void close() {
    paths.forEach(ScratchDirectory::deleteRecursively);
  }
}
