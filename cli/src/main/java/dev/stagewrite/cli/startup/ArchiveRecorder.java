package dev.stagewrite.cli.startup;

import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Lists the classes of a training run, and writes them to class data archives. */
final class ArchiveRecorder {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private final Path logFile;

  /** A class data archive, which is valid for one class path. */
  record Archive(Path file, String classPath) {
    private String getClassListFile() {
      return file + ".classes";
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
              List.of(
                  "-cp",
                  general.classPath(),
                  "-XX:DumpLoadedClassList=" + general.getClassListFile(),
                  "-XX:TieredStopAtLevel=1",
                  "-Djava.io.tmpdir=" + root),
              List.of(
                  descriptionFile.toString(),
                  "-cp",
                  client.classPath(),
                  "-XX:DumpLoadedClassList=" + client.getClassListFile()),
              cluster.variables())
          && dumpArchive(general)
          && dumpArchive(client);
    } finally {
      ScratchDirectory.deleteRecursively(root);
    }
  }

  private boolean dumpArchive(Archive archive) throws IOException, InterruptedException {
    return runJvm(
        List.of(
            "-cp",
            archive.classPath(),
            "-Xshare:dump",
            "-XX:+UseG1GC",
            "-Xmx1g",
            "-XX:SharedClassListFile=" + archive.getClassListFile(),
            "-XX:SharedArchiveFile=" + archive.file()),
        List.of(),
        Map.of());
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
