package dev.stagewrite.benchmarks;

import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.query.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Pins and ends the processes that a benchmark starts. */
final class BenchmarkProcesses {
  private BenchmarkProcesses() {}

  /** Ensures that an interrupted benchmark also leaves no process and no data. */
  static void releaseAtExit(Path directory) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  List<ProcessHandle> processes = ProcessHandle.current().descendants().toList();
                  processes.forEach(ProcessHandle::destroyForcibly);
                  processes.forEach(process -> process.onExit().join());
                  ScratchDirectory.deleteRecursively(directory);
                }));
  }

  /**
   * Restarts each worker on its element of {@code cpuLists}. A process inherits the CPUs of the
   * thread that starts it, so the worker sizes its thread pools for them.
   */
  static void pinWorkers(LocalCluster cluster, List<String> cpuLists) throws IOException {
    List<Node> workers = cluster.getNodes("worker");
    for (int index = 0; index < workers.size(); index++) {
      Node worker = workers.get(index);
      String cpus = cpuLists.get(index);
      worker
          .findProcess()
          .ifPresent(
              process -> {
                process.destroyForcibly();
                process.onExit().join();
              });
      FutureTask<Boolean> restart =
          new FutureTask<>(
              () -> {
                String threadId =
                    Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
                if (new ProcessBuilder("taskset", "-p", "-c", cpus, threadId)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                    != 0) {
                  throw new IOException("taskset refused the CPUs " + cpus);
                }
                cluster.launchMissingNodes(worker::equals);
                return true;
              });
      new Thread(restart).start();
      try {
        restart.get();
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException("Worker " + worker.name() + " did not restart", e);
      }
    }
    cluster.startMissingNodes();
  }
}
