package dev.stagewrite.query.input.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prepares the text of a CSV file for DuckDB, without holding it in memory. */
final class CsvText {
  private static final int BUFFER_LENGTH = 256 << 10;

  private CsvText() {}

  /** Copies UTF-8 text with LF as its only line ending, and returns its first characters. */
  static String normalizeLines(Path source, Path target) throws IOException {
    StringBuilder sample = new StringBuilder();
    char[] buffer = new char[BUFFER_LENGTH];
    char previous = ' ';
    try (BufferedReader reader = Files.newBufferedReader(source);
        Writer writer = Files.newBufferedWriter(target)) {
      for (int count = reader.read(buffer); count >= 0; count = reader.read(buffer)) {
        int length = 0;
        for (int index = 0; index < count; index++) {
          char next = buffer[index];
          // UTF-16 text of ASCII characters is valid UTF-8 with NUL characters.
          if (next == '\0') {
            throw new CharacterCodingException();
          }
          if (next != '\n' || previous != '\r') {
            buffer[length++] = next == '\r' ? '\n' : next;
          }
          previous = next;
        }
        writer.write(buffer, 0, length);
        sample.append(buffer, 0, Math.min(length, BUFFER_LENGTH - sample.length()));
      }
    }
    return sample.toString();
  }
}
