package dev.stagewrite.query.plan;

import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.InputFilter;
import java.util.List;
import java.util.Set;

/**
 * A scan of an input. Its view has all columns of the input; those outside {@code columns} are
 * NULL.
 *
 * @param mode WHOLE or SPLIT
 * @param filters a conjunction by which rows may be skipped; the stage's SQL still applies it
 * @param files empty if {@code mode} is SPLIT, whose files are in each {@link BatchDescription}
 * @param enumCandidates the text columns that a batch may read as one ENUM type, which the
 *     candidates of all scans of the stage share
 */
public record ScanSource(
    String viewName,
    String inputName,
    ReadMode mode,
    Set<String> columns,
    List<InputFilter> filters,
    List<InputFile> files,
    Set<String> enumCandidates)
    implements StageSource {

  /** Refuses a mode that only an exchange has. */
  public ScanSource {
    if (mode == ReadMode.PARTITIONED) {
      throw new IllegalArgumentException("Scan '" + viewName + "' cannot have mode=" + mode);
    }
  }
}
