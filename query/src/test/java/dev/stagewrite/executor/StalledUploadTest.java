package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledUploadTest {
  @Test
  void lastLargeFileWaitsForUploadPhaseIfHeapIsTaken(@TempDir Path directory) throws IOException {
    Path table = directory.resolve("table");
    QueryRequest request =
        QueryRequest.of(
            "job",
            Location.of(table),
            "SELECT (hash(range) >> 1)::BIGINT AS id FROM range(8500000)",
            Map.of());
    Job job =
        requireNonNull(
            new QueryPlanner(Environment.of(new LocalObjectStore())).openJob(request).job());
    int permitCount = TableOutput.BACKGROUND_KIBIBYTES.drainPermits();
    try (BatchRunner runner = new BatchRunner(job, directory);
        Batch batch = runner.createBatch(0)) {
      batch.fetchInput();
      batch.computeResult();
      try (Stream<Path> files = Files.walk(table)) {
        assertThat(files).noneMatch(file -> file.toString().endsWith(".parquet"));
      }
      assertThat(batch.stageResult(() -> {}).orElseThrow().files())
          .singleElement()
          .matches(file -> file.sizeBytes() > 64_000_000);
    } finally {
      TableOutput.BACKGROUND_KIBIBYTES.release(permitCount);
    }
  }

  @Test
  void cancellationEndsComputePhaseThatWaitsForTheStore(@TempDir Path directory) throws Exception {
    CompletableFuture<Void> uploadStart = new CompletableFuture<>();
    CompletableFuture<Void> uploadEnd = new CompletableFuture<>();
    Environment environment =
        Environment.of(
            new InterceptingObjectStore() {
              @Override
              protected <T> T intercept(
                  Operation operation, Location location, Function<ObjectStore, T> request) {
                if (location.uri().endsWith(".parquet")) {
                  uploadStart.complete(null);
                  uploadEnd.join();
                }
                return request.apply(new LocalObjectStore());
              }
            });
    QueryRequest request =
        QueryRequest.of(
                "job",
                Location.of(directory.resolve("table")),
                "SELECT range AS id FROM range(300)",
                Map.of())
            .withPartitionBy(List.of("id"));
    Job job = requireNonNull(new QueryPlanner(environment).openJob(request).job());
    int permitCount = TableOutput.BACKGROUND_KIBIBYTES.drainPermits();
    try (BatchRunner runner = new BatchRunner(job, directory);
        Batch batch = runner.createBatch(0)) {
      batch.fetchInput();
      CompletableFuture<Void> computation =
          CompletableFuture.runAsync(batch::computeResult, environment.parallelism().executor());
      try {
        uploadStart.get(1, TimeUnit.MINUTES);
        batch.cancel();

        assertThatThrownBy(() -> computation.get(1, TimeUnit.MINUTES))
            .hasMessageContaining("cancelled");
      } finally {
        uploadEnd.cancel(false);
      }
    } finally {
      TableOutput.BACKGROUND_KIBIBYTES.release(permitCount);
    }
  }
}
