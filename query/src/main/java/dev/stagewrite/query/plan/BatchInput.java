package dev.stagewrite.query.plan;

import dev.stagewrite.query.input.InputFile;
import java.util.List;

/** The part of the split input that one batch reads. */
public record BatchInput(List<InputFile> files) {
  /** Returns the number of input bytes that the batch covers. */
  public long sumSizeBytes() {
    return files.stream().mapToLong(InputFile::sizeBytes).sum();
  }

  /** Names the input, for error messages. */
  public String describeInput() {
    return files.size() == 1
        ? files.get(0).location().uri()
        : files.size() + " files from " + files.get(0).location();
  }
}
