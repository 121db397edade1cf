package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Polls leases in a fixed order. They count reads, so no time has to pass. */
class LeaderLeaseTest {
  /** More reads than the longest timeout needs. */
  private static final int POLL_COUNT = 130;

  private final List<String> startedTerms = new ArrayList<>();
  @TempDir private Path directory;

  private final class Candidate implements LeaderLease.Listener {
    final String name;
    final int workerCount;
    final int orphanedWorkerCount;
    final LeaderLease lease;
    Runnable registryListener = () -> {};
    long foreignEpoch;

    Candidate(String name, int workerCount, int orphanedWorkerCount) {
      this.name = name;
      this.workerCount = workerCount;
      this.orphanedWorkerCount = orphanedWorkerCount;
      lease =
          new LeaderLease(
              new CoordinatorSettings(
                  new LocalObjectStore(), Location.of(directory), name, JobLimits.NONE),
              name,
              SystemTaskRunner.INSTANCE,
              this);
    }

    @Override
    public void startTerm(long epoch, JobRegistry registry) {
      startedTerms.add(name);
    }

    @Override
    public void endTerm() {}

    @Override
    public JobRegistry getRegistry() {
      registryListener.run();
      return JobRegistry.EMPTY;
    }

    @Override
    public int countWorkers() {
      return workerCount;
    }

    @Override
    public int countOrphanedWorkers() {
      return orphanedWorkerCount;
    }

    @Override
    public long getForeignEpoch() {
      return foreignEpoch;
    }

    @Override
    public void observeJobs(List<JobEntry> jobs) {}
  }

  @Test
  void callersThatWaitForOneRenewalShareTheNext() throws InterruptedException {
    Candidate holder = new Candidate("first", 0, 0);
    holder.lease.pollLease();
    AtomicInteger writeCount = new AtomicInteger();
    AtomicInteger heldCount = new AtomicInteger();
    List<Thread> callers =
        Stream.generate(
                () -> new Thread(() -> heldCount.addAndGet(holder.lease.renewLease() ? 1 : 0)))
            .limit(50)
            .toList();
    holder.registryListener =
        () -> {
          if (writeCount.incrementAndGet() == 1) {
            callers.forEach(Thread::start);
            waitUntil(
                () ->
                    callers.stream().allMatch(caller -> caller.getState() == Thread.State.BLOCKED));
          }
        };

    assertThat(holder.lease.renewLease()).isTrue();
    for (Thread caller : callers) {
      caller.join();
    }
    assertThat(heldCount).hasValue(50);
    assertThat(writeCount).hasValue(2);
  }

  @Test
  void convertsRegistryOfFormatVersion1() {
    String content =
        """
        {"formatVersion":1,"value":{"epoch":1,"revision":9,"holderName":"first","timeoutMillis":2500,
         "jobs":[{"key":{"table":"s3://warehouse/table","jobId":"job"},"optionsHash":"hash",
         "shouldCommit":true,"dispatchLimit":7,
         "faults":{"replayFraction":0,"zombieCount":0,"delayFraction":0,"delayMillis":0}}]}}
        """;

    assertThat(
            ClusterRecord.FORMAT.decodeRecord(content.getBytes(UTF_8), "lease").registry().jobs())
        .containsExactly(
            new JobEntry(
                new JobKey(Location.parse("s3://warehouse/table"), "job"),
                "hash",
                true,
                InjectedFaults.NONE,
                0,
                JobLimits.NONE,
                0,
                Map.of(0, 7),
                0,
                0,
                List.of(),
                null,
                0,
                null));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, first",
    "300, 300, first",
    "200, 400, first",
    "0, 1, first second",
    "1, 599, first second"
  })
  void movesLeaseOnlyToStandbyWithOverTwiceTheWorkers(
      int holderWorkerCount, int standbyWorkerCount, String expectedTerms) {
    Candidate first = new Candidate("first", holderWorkerCount, holderWorkerCount);
    Candidate second = new Candidate("second", standbyWorkerCount, standbyWorkerCount);
    for (int pollIndex = 0; pollIndex < POLL_COUNT; pollIndex++) {
      first.lease.pollLease();
      second.lease.pollLease();
    }
    assertThat(String.join(" ", startedTerms)).isEqualTo(expectedTerms);
  }

  @ParameterizedTest
  @CsvSource({"0, 11", "5, 11", "6, 4"})
  void takesOverRecordWithoutWorkerCountSoonerIfMostWorkersAreOrphaned(
      int orphanedWorkerCount, int expectedReadCount) throws IOException {
    Files.writeString(
        directory.resolve("lease"),
        """
        {"formatVersion": 1, "value": {"epoch": 1, "revision": 9, "holderId": "id",
         "holderName": "first", "timeoutMillis": 2500, "jobs": []}}
        """);
    Candidate second = new Candidate("second", 10, orphanedWorkerCount);
    int readCount = 0;
    for (; startedTerms.isEmpty() && readCount < POLL_COUNT; readCount++) {
      second.lease.pollLease();
    }
    assertThat(readCount).isEqualTo(expectedReadCount);
  }

  @Test
  void readsRegistryOfFormatVersion2() {
    String value =
        """
        {"epoch":1,"revision":9,"holderName":"first","timeoutMillis":2500,"registry":{
         "uncleanedJobs":[],"endedJobs":[],"lastCommitMillisByTable":{},"committedSubmissions":["0a"],
         "jobs":[{"key":{"table":"s3://warehouse/table","jobId":"job"},"optionsHash":"hash",
         "shouldCommit":true,"priority":0,"limits":{},"submittedAtMillis":0,"dispatchedCounts":{},
         "exchangeSizeBytes":0,"unfinishedRecoveryCount":-2,
         "faults":{"replayFraction":0,"zombieCount":0,"delayFraction":0,"delayMillis":0}}]}}
        """;
    String content =
        "{\"formatVersion\":2,\"crc32c\":%d,\"value\":%s}"
            .formatted(Digests.computeCrc32c(value.getBytes(UTF_8), 0, value.length()), value);

    assertThat(
            ClusterRecord.FORMAT.decodeRecord(content.getBytes(UTF_8), "lease").registry().jobs())
        .extracting(JobEntry::unfinishedRecoveryCount)
        .containsExactly(0);
  }

  @Test
  void lostRecordDoesNotRepeatAnEpoch() throws IOException {
    Candidate first = new Candidate("first", 0, 0);
    Candidate second = new Candidate("second", 0, 0);
    first.lease.pollLease();
    second.lease.pollLease();

    Files.delete(directory.resolve("lease"));
    second.lease.pollLease();

    assertThat(startedTerms).containsExactly("first", "second");
    assertThat(
            ClusterRecord.FORMAT
                .decodeRecord(Files.readAllBytes(directory.resolve("lease")), "lease")
                .epoch())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 100})
  void corruptRecordIsReplacedAfterASecondRead(int retainedLength) throws IOException {
    new Candidate("first", 0, 0).lease.pollLease();
    Path file = directory.resolve("lease");
    Files.writeString(file, Files.readString(file).substring(0, retainedLength));
    Candidate second = new Candidate("second", 0, 0);

    assertThatThrownBy(second.lease::pollLease).hasMessageContaining("corrupt");
    second.lease.pollLease();

    assertThat(startedTerms).containsExactly("first", "second");
  }

  @Test
  void recordWithADamagedVersionIsReplaced() throws IOException {
    new Candidate("first", 0, 0).lease.pollLease();
    Path file = directory.resolve("lease");
    Files.writeString(file, Files.readString(file).replaceFirst("[0-9]", "9"));
    Candidate second = new Candidate("second", 0, 0);

    assertThatThrownBy(second.lease::pollLease).hasMessageContaining("corrupt");
    second.lease.pollLease();

    assertThat(startedTerms).containsExactly("first", "second");
  }

  @Test
  void recordOfALaterReleaseIsNotReplaced() throws IOException {
    String content =
        "{\"formatVersion\":99,\"crc32c\":%d,\"value\":{}}"
            .formatted(Digests.computeCrc32c("{}".getBytes(UTF_8), 0, 2));
    Path file = Files.writeString(directory.resolve("lease"), content);
    Candidate candidate = new Candidate("first", 0, 0);

    for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
      assertThatThrownBy(candidate.lease::pollLease).isInstanceOf(StagewriteException.class);
    }

    assertThat(file).hasContent(content);
  }

  @Test
  void holderExceedsTheEpochOfItsWorkersOnce() throws IOException {
    Candidate holder = new Candidate("first", 0, 0);
    holder.lease.pollLease();
    for (long foreignEpoch : List.of(7L, 9L)) {
      holder.foreignEpoch = foreignEpoch;
      holder.lease.pollLease();
      holder.lease.pollLease();
    }

    assertThat(startedTerms).containsExactly("first", "first");
    assertThat(
            ClusterRecord.FORMAT
                .decodeRecord(Files.readAllBytes(directory.resolve("lease")), "lease")
                .epoch())
        .isEqualTo(8);
  }

  @Test
  void formerHolderDoesNotExceedTheEpochOfItsSuccessor() {
    Candidate first = new Candidate("first", 0, 0);
    Candidate second = new Candidate("second", 0, 0);
    first.lease.pollLease();
    for (int pollIndex = 0; pollIndex < POLL_COUNT; pollIndex++) {
      second.lease.pollLease();
    }

    first.foreignEpoch = 2;
    first.lease.pollLease();

    assertThat(startedTerms).containsExactly("first", "second");
    assertThat(first.lease.renewLease()).isFalse();
  }
}
