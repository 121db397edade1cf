package dev.stagewrite.cli.startup;

import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.core.Json;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Lists the classes of a training run, and writes them to class data archives. */
final class ArchiveRecorder {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private final Path logFile;

  /**
   * A class data archive, which is valid for one class path. From JDK 25 it is an AOT cache, which
   * also holds linked classes and the training run's method profiles.
   */
  record Archive(Path file, String classPath) {
    private static final boolean IS_AOT_CACHE = Runtime.version().feature() >= 25;

    private List<String> getRecordingOptions() {
      return IS_AOT_CACHE
          ? List.of(
              "-cp", classPath, "-XX:AOTMode=record", "-XX:AOTConfiguration=" + getRecording())
          : List.of(
              "-cp",
              classPath,
              "-XX:DumpLoadedClassList=" + getRecording(),
              "-XX:TieredStopAtLevel=1");
    }

    private List<String> getDumpingOptions() {
      List<String> options = new ArrayList<>(getLoadingOptions());
      options.addAll(List.of("-XX:+UseG1GC", "-Xmx1g"));
      options.addAll(
          IS_AOT_CACHE
              ? List.of("-XX:AOTMode=create", "-XX:AOTConfiguration=" + getRecording())
              : List.of("-Xshare:dump", "-XX:SharedClassListFile=" + getRecording()));
      return options;
    }

    List<String> getLoadingOptions() {
      return List.of(
          "-cp", classPath, (IS_AOT_CACHE ? "-XX:AOTCache=" : "-XX:SharedArchiveFile=") + file);
    }

    private Path getRecording() {
      return Path.of(file + ".classes");
    }
  }

  ArchiveRecorder(Path logFile) {
    this.logFile = logFile;
  }

  /** Returns whether both archives were written. */
  boolean recordArchives(Archive general, Archive client) throws IOException, InterruptedException {
    Path root = Files.createTempDirectory("stagewrite-training-");
    try {
      ClusterDescription cluster = ClusterDescription.create(root, new ClusterSize(1, 1, 1, 1));
      Path descriptionFile = Files.write(root.resolve("cluster.json"), Json.encodeValue(cluster));
      return runJvm(
              Stream.concat(
                      general.getRecordingOptions().stream(), Stream.of("-Djava.io.tmpdir=" + root))
                  .toList(),
              Stream.concat(
                      Stream.of(descriptionFile.toString()), client.getRecordingOptions().stream())
                  .toList(),
              cluster.variables())
          && dumpArchive(general)
          && dumpArchive(client);
    } finally {
      ScratchDirectory.deleteRecursively(root);
    }
  }

  private boolean dumpArchive(Archive archive) throws IOException, InterruptedException {
    boolean isWritten = runJvm(archive.getDumpingOptions(), List.of(), Map.of());
    Files.deleteIfExists(archive.getRecording());
    return isWritten;
  }

  private boolean runJvm(
      List<String> options, List<String> arguments, Map<String, String> variables)
      throws IOException, InterruptedException {
    Process process =
        JavaProcesses.prepareJvm(options, TrainingRun.class.getName(), arguments, variables)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    if (!process.waitFor(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    return process.waitFor() == 0;
  }
}
