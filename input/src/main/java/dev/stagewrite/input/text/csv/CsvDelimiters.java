package dev.stagewrite.input.text.csv;

import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueFormat;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the delimiter of one file, or refuses a file that two delimiters fit. */
final class CsvDelimiters {
  private static final Map<String, Character> DELIMITERS_BY_NAME =
      Map.of("comma", ',', "semicolon", ';', "tab", '\t', "pipe", '|');

  private CsvDelimiters() {}

  /** Returns the delimiter that the options state, or else the one in the most lines. */
  static char findDelimiter(TextFile file, String head) {
    return file.getOptions()
        .findValue("delimiter")
        .map(DELIMITERS_BY_NAME::get)
        .orElseGet(() -> detectDelimiter(file, listSampleLines(head)));
  }

  private static List<String> listSampleLines(String text) {
    return text.replaceAll("\"[^\"]*+\"", "_")
        .lines()
        .filter(line -> !line.isBlank())
        .limit(CsvLayout.SAMPLE_ROW_COUNT)
        .toList();
  }

  private static char detectDelimiter(TextFile file, List<String> lines) {
    TextOptions options = file.getOptions();
    String fileName = file.getInputFile().location().getName();
    long lineCount =
        DELIMITERS_BY_NAME.values().stream()
            .mapToLong(delimiter -> selectLines(lines, delimiter).count())
            .max()
            .orElseThrow();
    List<Character> candidates =
        DELIMITERS_BY_NAME.values().stream()
            .filter(delimiter -> selectLines(lines, delimiter).count() == lineCount)
            .sorted(Comparator.naturalOrder())
            .toList();
    if (lineCount == 0 || candidates.size() == 1) {
      return lineCount == 0 ? ',' : candidates.get(0);
    }
    if (candidates.contains('\t') && fileName.toLowerCase(Locale.ROOT).contains(".tsv")) {
      return '\t';
    }
    // A header may have a comma in a name. With one line, no row is misread.
    long skippedCount = options.findValue("header").orElse("").equals("false") ? 0 : 1;
    for (char delimiter : List.of('\t', ';')) {
      if (candidates.size() == 2
          && candidates.containsAll(List.of(delimiter, ','))
          && selectLines(lines, delimiter)
              .skip(skippedCount)
              .allMatch(line -> hasCommasOnlyInNumbers(line, delimiter))) {
        return delimiter;
      }
    }
    throw file.createFailure(
        "its delimiter is ambiguous: each of '%s' occurs in %d lines. Pass %s (or semicolon, tab, pipe)"
            .formatted(
                String.join("', '", candidates.stream().map(String::valueOf).toList()),
                lineCount,
                options.formatArgument("delimiter=comma")));
  }

  private static Stream<String> selectLines(List<String> lines, char delimiter) {
    return lines.stream().filter(line -> line.indexOf(delimiter) >= 0);
  }

  private static boolean hasCommasOnlyInNumbers(String line, char delimiter) {
    return Stream.of(line.split(Pattern.quote(String.valueOf(delimiter))))
        .filter(cell -> cell.contains(","))
        .allMatch(cell -> ValueFormat.isValue(cell.strip()));
  }
}
