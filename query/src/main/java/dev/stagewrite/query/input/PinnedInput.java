package dev.stagewrite.query.input;

import dev.stagewrite.query.engine.Column;
import java.util.List;

/** One input of a query: its name in the SQL, its columns and its files. */
public record PinnedInput(String name, List<Column> columns, List<InputFile> files) {
  /** Returns the size of all files. */
  public long sumSizeBytes() {
    return files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  /** Returns the same input with other files. */
  public PinnedInput withFiles(List<InputFile> otherFiles) {
    return new PinnedInput(name, columns, otherFiles);
  }
}
