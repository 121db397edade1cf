package dev.stagewrite.benchmarks.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Reads SQL texts from the class path. */
final class SqlResources {
  private SqlResources() {}

  static String readSql(String name) {
    return findSql(name).orElseThrow(() -> new IllegalArgumentException("No resource " + name));
  }

  static Optional<String> findSql(String name) {
    try (InputStream stream = SqlResources.class.getResourceAsStream("/" + name + ".sql")) {
      return stream == null
          ? Optional.empty()
          : Optional.of(new String(stream.readAllBytes(), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
