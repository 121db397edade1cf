package dev.stagewrite.input.text.csv;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.input.text.TextFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The character before a quote inside a quoted cell. */
public enum CsvEscape {
  QUOTE,

  /** Spark's default, which also doubles a backslash. */
  BACKSLASH,

  /** No cell is quoted, so a quote is an ordinary character. */
  NONE,

  /** Reads as {@link #QUOTE}, but refuses a cell that {@link #BACKSLASH} would explain too. */
  UNKNOWN;

  /** Returns what the options state, or else what the {@code head} of {@code file} shows. */
  static CsvEscape findEscape(TextFile file, String head, char delimiter) {
    Optional<String> option = file.getOptions().findValue("escape");
    if (option.isPresent()) {
      return valueOf(option.get().toUpperCase(Locale.ROOT));
    }
    if (!head.contains("\\") && !head.contains("\"\"")) {
      return UNKNOWN;
    }
    Optional<List<String>> cells = readQuotedCells(file, new CsvSyntax(delimiter, QUOTE));
    if (head.contains("\\\"")) {
      Optional<List<String>> unescapedCells =
          readQuotedCells(file, new CsvSyntax(delimiter, BACKSLASH));
      if (unescapedCells.isEmpty() || cells.isEmpty()) {
        return unescapedCells.isEmpty() ? QUOTE : BACKSLASH;
      }
      if (!unescapedCells.equals(cells)) {
        throw file.createFailure(
            "\\\" may be an escaped quote, as Spark writes it, or a backslash before a quote. Pass %s (or quote)"
                .formatted(file.getOptions().formatArgument("escape=backslash")));
      }
    }
    return cells.orElse(List.of()).stream().anyMatch(CsvEscape::excludesBackslashEscapes)
        ? QUOTE
        : UNKNOWN;
  }

  /** Returns whether a quoted cell, read as {@link #QUOTE}, has a quote or a single backslash. */
  static boolean excludesBackslashEscapes(String cell) {
    return cell.contains("\"") || cell.replace("\\\\", "").contains("\\");
  }

  /** Returns empty if the head is malformed in {@code syntax}. */
  private static Optional<List<String>> readQuotedCells(TextFile file, CsvSyntax syntax) {
    List<String> cells = new ArrayList<>();
    try (CsvRecord record = new CsvRecord(file, syntax, 0)) {
      while (record.readNext(TextFile.HEAD_BYTES)) {
        if (record.hasBrokenQuote()) {
          return Optional.empty();
        }
        record.streamQuotedCells().forEach(cells::add);
      }
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // The wrong syntax can leave a quote open beyond the limit of a cell.
      return Optional.empty();
    }
    return Optional.of(cells);
  }
}
