package dev.stagewrite.cli.local;

import dev.stagewrite.cluster.process.CompilerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The JVM tuning of each kind of process, for the local cluster and for {@code bin/stagewrite}. */
public final class JvmOptions {
  /**
   * Less inlining shortens a store's JIT warm-up (journal/store-cpu.md). Huge pages save TLB misses
   * between the copies of an upload (journal/store-direct-io.md).
   */
  public static final List<String> STORE =
      addHugePages(
          "-XX:+UseParallelGC",
          "-XX:MaxInlineLevel=3",
          "-XX:FreqInlineSize=50",
          "-XX:InlineSmallCode=500");

  /**
   * The parallel collector needs no safepoint polls in counted loops and no concurrent marking
   * (journal/parquet-scan.md). Less inlining compiles each loop once (journal/enum-columns.md).
   * Huge pages shorten joins on the heap (journal/jvm-options.md).
   */
  private static final List<String> WORKER =
      addHugePages("-XX:+UseParallelGC", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=500");

  /** Less inlining saves most of a new coordinator's compiler time (journal/rest-catalog.md). */
  private static final List<String> COORDINATOR =
      Stream.concat(
              Stream.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=100"),
              CompilerOptions.EARLY_COMPILATION.stream())
          .toList();

  /** The options of a node, by the command that runs it. */
  public static final Map<String, List<String>> BY_ROLE =
      Map.of("store", STORE, "coordinator", COORDINATOR, "worker", WORKER);

  /** A client that submits a job and waits has no use for the optimizing compiler. */
  public static final List<String> CLIENT = List.of("-XX:TieredStopAtLevel=1");

  /**
   * Permits the native libraries and the {@code Unsafe} calls about which JDK 24 and later warn.
   * JDK 17 refuses the second option.
   */
  public static final List<String> NATIVE_ACCESS =
      Runtime.version().feature() >= 24
          ? List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow")
          : List.of();

  /** Names the directory from which Snappy loads its native library without unpacking it. */
  public static final String SNAPPY_DIRECTORY_PROPERTY = "org.xerial.snappy.lib.path";

  /** Precedes that directory in a JVM's arguments. */
  public static final String SNAPPY_DIRECTORY_PREFIX = "-D" + SNAPPY_DIRECTORY_PROPERTY + "=";

  private JvmOptions() {}

  private static List<String> addHugePages(String... options) {
    return Stream.concat(
            Stream.of(options),
            offersHugePages() ? Stream.of("-XX:+UseTransparentHugePages") : Stream.empty())
        .toList();
  }

  /** Returns whether Linux grants huge pages on request. Otherwise the JVM warns or refuses. */
  private static boolean offersHugePages() {
    try {
      return Files.readString(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
          .contains("[madvise]");
    } catch (IOException e) {
      return false;
    }
  }
}
