package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeDirectory.LocalObject;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker that has the exchange objects of two jobs, while the requests of one job fail. */
class ExchangeEvictorTest {
  private static final byte[] CONTENT = {1, 2, 3};

  private final TestTable fixture = new TestTable();
  private ExchangeDirectory directory;
  private ExchangeEvictor evictor;

  @BeforeEach
  void createEvictor(@TempDir Path root) {
    directory = new ExchangeDirectory(root);
    evictor = new ExchangeEvictor(fixture.table.getEnvironment(), directory);
  }

  @ParameterizedTest
  @CsvSource({"GET, first, second", "GET, second, first", "PUT, first, second"})
  void drainUploadsTheObjectsOfOtherJobs(Operation operation, String failingJobId, String jobId)
      throws IOException {
    writeObject(failingJobId);
    Location stored = CachedCopy.getStoredLocation(writeObject(jobId).location());
    failRequests(operation, failingJobId);
    List<Location> uploads = new ArrayList<>();

    evictor.uploadObjects(uploads::add);

    assertThat(uploads).containsExactly(stored);
    assertThat(fixture.store.readObject(stored)).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @CsvSource({"GET, first, second", "GET, second, first", "PUT, first, second"})
  void evictionKeepsTheOnlyCopyAndEvictsTheObjectsOfOtherJobs(
      Operation operation, String failingJobId, String jobId) throws IOException {
    LocalObject kept = writeObject(failingJobId);
    LocalObject evicted = writeObject(jobId);
    failRequests(operation, failingJobId);
    directory.addReservedBytes(Long.MAX_VALUE / 2);

    evictor.evictObjects();

    assertThat(directory.hasFile(kept)).isTrue();
    assertThat(directory.hasFile(evicted)).isFalse();
    assertThat(fixture.store.readObject(CachedCopy.getStoredLocation(evicted.location())))
        .isEqualTo(CONTENT);
  }

  private LocalObject writeObject(String jobId) throws IOException {
    Job job = fixture.openJob(jobId, WriteMode.APPEND, 1);
    LocalObject object =
        new LocalObject(job.getStageLayout(0).getExchangePrefix().resolve("00/0-attempt"), false);
    directory.writeFile(job.getExchangeOwner(0), object, Payload.of(CONTENT));
    return object;
  }

  private void failRequests(Operation failingOperation, String jobId) {
    fixture.fault =
        (operation, location, request) -> {
          if (operation == failingOperation && location.uri().contains("/" + jobId)) {
            throw new StagewriteException(ErrorCode.FAILURE, "Access denied", null);
          }
          return request.get();
        };
  }
}
