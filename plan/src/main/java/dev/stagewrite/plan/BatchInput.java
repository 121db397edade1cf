package dev.stagewrite.plan;

import dev.stagewrite.input.InputFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a SPLIT scan that one batch reads.
 *
 * @param keyRange the keys that belong to the batch, if its files also hold keys of other batches
 * @param splitId identifies these files in all stages that read them, if one stage refers to the
 *     rows of another by position
 */
public record BatchInput(
    List<InputFile> files, @Nullable KeyRange keyRange, @Nullable Integer splitId) {
  /** The SQL variable that holds the {@code splitId} of the running batch. */
  public static final String SPLIT_ID_VARIABLE = "split_id";

  /** Creates a split without an id. */
  public BatchInput(List<InputFile> files, @Nullable KeyRange keyRange) {
    this(files, keyRange, null);
  }

  /** Returns a batch of all rows of {@code files}. */
  public static BatchInput of(List<InputFile> files) {
    return new BatchInput(files, null);
  }

  /** Returns the number of input bytes that the batch covers. */
  public long sumSizeBytes() {
    long sizeBytes = 0;
    for (InputFile file : files) {
      sizeBytes += file.getReadSizeBytes();
    }
    return sizeBytes;
  }

  /** Names the input, for error messages. */
  public String describeInput() {
    return switch (files.size()) {
      case 0 -> "no input files";
      case 1 -> files.get(0).location().uri();
      default ->
          files.size()
              + " files from "
              + files.get(0).location()
              + " to "
              + files.get(files.size() - 1).location();
    };
  }
}
