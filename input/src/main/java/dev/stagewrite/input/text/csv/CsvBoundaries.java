package dev.stagewrite.input.text.csv;

import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a record boundary after any offset, without reading what precedes it. It runs the automaton
 * from every state, until all runs but one have become malformed or have joined another. In a
 * well-formed file that one is right. The reader of the previous range verifies it in any file.
 */
final class CsvBoundaries {
  private static final long NONE = Long.MAX_VALUE;

  private CsvBoundaries() {}

  /** One assumption about the state at the starting offset. */
  private static final class Run {
    int state;
    long cellOffset;

    /** The first boundary since another run joined this one. */
    long boundary = NONE;

    Run(int state, long cellOffset) {
      this.state = state;
      this.cellOffset = cellOffset;
    }

    void consumeByte(CsvSyntax syntax, byte character, long offset) {
      state = syntax.getTransition(state, character);
      if (state == CsvSyntax.RECORD_END) {
        boundary = Math.min(boundary, offset + 1);
      }
      if (state == CsvSyntax.RECORD_END || state == CsvSyntax.CELL_END) {
        state = CsvSyntax.CELL_START;
        cellOffset = offset + 1;
      } else if (offset - cellOffset > CsvSyntax.MAXIMUM_CELL_BYTES) {
        state = CsvSyntax.MALFORMED;
      }
    }
  }

  /** Returns the start of a record after {@code offset}, or {@link Long#MAX_VALUE} for none. */
  static long findBoundary(TextFile file, CsvSyntax syntax, long offset) {
    List<Run> runs = new ArrayList<>();
    try (RecordBuffer buffer = new RecordBuffer(file, offset)) {
      while (true) {
        for (int index = 0;
            index < buffer.getLimit();
            index = findNextIndex(runs, syntax, buffer, index)) {
          advanceRuns(runs, syntax, buffer.getBytes()[index], buffer.getOffset(index));
          if (runs.size() == 1 && runs.get(0).boundary != NONE) {
            return runs.get(0).boundary;
          }
        }
        if (buffer.isAtEnd()) {
          runs.removeIf(
              run -> run.state == CsvSyntax.QUOTED || run.state == CsvSyntax.AFTER_BACKSLASH);
          return runs.size() == 1 ? runs.get(0).boundary : NONE;
        }
        buffer.advanceTo(buffer.getLimit());
      }
    }
  }

  /**
   * In a file without quotes, one run stays inside a quoted cell for 2 MiB. So from the end of a
   * record, this skips to the end of the last record that leaves both runs as they are.
   */
  private static int findNextIndex(
      List<Run> runs, CsvSyntax syntax, RecordBuffer buffer, int index) {
    byte[] bytes = buffer.getBytes();
    if (runs.size() != 2 || !isRecordEnd(bytes[index])) {
      return index + 1;
    }
    int quotedIndex = runs.get(0).state == CsvSyntax.QUOTED ? 0 : 1;
    Run quoted = runs.get(quotedIndex);
    Run other = runs.get(1 - quotedIndex);
    if (quoted.state != CsvSyntax.QUOTED
        || other.state != CsvSyntax.CELL_START
        || other.boundary == NONE) {
      return index + 1;
    }
    int end =
        (int)
            Math.min(
                buffer.getLimit(),
                quoted.cellOffset + CsvSyntax.MAXIMUM_CELL_BYTES - buffer.getOffset(0));
    int next = index + 1;
    while (next < end && syntax.getTransition(CsvSyntax.QUOTED, bytes[next]) == CsvSyntax.QUOTED) {
      next = syntax.skipContent(CsvSyntax.QUOTED, bytes, next + 1, end);
    }
    do {
      next--;
    } while (!isRecordEnd(bytes[next]));
    return Math.max(next, index + 1);
  }

  private static boolean isRecordEnd(byte character) {
    return character == '\n' || character == '\r';
  }

  private static void advanceRuns(List<Run> runs, CsvSyntax syntax, byte character, long offset) {
    if (runs.isEmpty()) {
      for (int state = 0; state < CsvSyntax.STATE_COUNT; state++) {
        runs.add(new Run(state, offset));
      }
    }
    for (int index = runs.size() - 1; index >= 0; index--) {
      Run run = runs.get(index);
      run.consumeByte(syntax, character, offset);
      boolean isFinished = run.state == CsvSyntax.MALFORMED;
      for (int otherIndex = index + 1; otherIndex < runs.size(); otherIndex++) {
        Run other = runs.get(otherIndex);
        if (other.state == run.state) {
          // Keeping a common boundary could give a later offset an earlier result.
          other.boundary = NONE;
          other.cellOffset = Math.max(other.cellOffset, run.cellOffset);
          isFinished = true;
        }
      }
      if (isFinished) {
        runs.remove(index);
      }
    }
  }
}
