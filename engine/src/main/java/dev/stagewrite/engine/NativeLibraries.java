package dev.stagewrite.engine;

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
    startLoader(NativeLibraries::loadLibraries);
  }

  /** As {@link #startLoading}, for a process that encodes manifests but runs no engine. */
  public static void startLoadingSnappy() {
    startLoader(() -> loadClasses(Snappy.class.getName()));
  }

  /** Runs {@code loading} in the background, and makes the exit of the JVM wait for it. */
  public static void startLoader(Runnable loading) {
    Thread loader = Parallelism.createThreadFactory("stagewrite-preload").newThread(loading);
    try {
      // An exit during the unpacking would leave the partial file.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> awaitThread(loader)));
      loader.start();
    } catch (IllegalStateException e) {
      LOGGER.debug("Nothing is loaded, because the JVM is exiting", e);
    }
  }

  static synchronized void loadLibraries() {
    if (!areLoaded) {
      loadClasses(DUCKDB_CLASS_NAME, Snappy.class.getName());
      areLoaded = true;
    }
  }

  /** Loads the libraries of the classes, and deletes their temporary files, which stay mapped. */
  private static void loadClasses(String... classNames) {
    try {
      for (String className : classNames) {
        Class.forName(className);
      }
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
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
