package dev.stagewrite.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The release that this build belongs to. */
public final class Release {
  private Release() {}

  /** Returns the property {@code revision} of the root POM, which Maven writes to a resource. */
  public static String readVersion() {
    try (InputStream stream = Release.class.getResourceAsStream("version.txt")) {
      return new String(
              Objects.requireNonNull(stream, "version.txt is missing").readAllBytes(), UTF_8)
          .strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
