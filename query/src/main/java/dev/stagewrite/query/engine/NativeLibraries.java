package dev.stagewrite.query.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Parallelism;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;

/**
 * Loads the native libraries of DuckDB and Snappy. Without the launcher's cache, each unpacks a
 * temporary file that only an orderly exit would delete. See journal/start-up.md.
 */
public final class NativeLibraries {
  static final String DUCKDB_CLASS_NAME = "org.duckdb.DuckDBNative";
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibraries.class);
  private static final Path MEMORY_MAP = Path.of("/proc/self/maps");
  private static final Pattern UNPACKED_FILE =
      Pattern.compile("(?m) (/.*/(libduckdb_java[0-9]+|snappy-[-.0-9a-f]+-libsnappyjava)\\.so)$");
  private static boolean areLoaded;

  private NativeLibraries() {}

  /** Starts loading in the background, so that the first engine starts sooner. */
  public static void startLoading() {
    Thread loader =
        Parallelism.createThreadFactory("stagewrite-preload")
            .newThread(NativeLibraries::loadLibraries);
    loader.start();
    // An exit during the unpacking would leave the partial file.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> awaitThread(loader)));
  }

  /** Loads the libraries once, and deletes their temporary files, which stay mapped. */
  static synchronized void loadLibraries() {
    if (areLoaded) {
      return;
    }
    try {
      Class.forName(DUCKDB_CLASS_NAME);
      Class.forName(Snappy.class.getName());
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
    areLoaded = true;
    try {
      Matcher file = UNPACKED_FILE.matcher(new String(Files.readAllBytes(MEMORY_MAP), UTF_8));
      while (file.find()) {
        Files.deleteIfExists(Path.of(file.group(1)));
      }
    } catch (IOException e) {
      LOGGER.debug("The unpacked native libraries remain until this process exits", e);
    }
  }

  private static void awaitThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
