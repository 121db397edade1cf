package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerAuthenticator;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails each file system call of a single node's start, election, log roll and snapshot in turn,
 * and then checks every acknowledged write after a start without errors. The calls fail in child
 * processes, which preload failing-calls.c.
 */
class FailingCallsTest {
  private static final int PROCESS_COUNT = 8;
  private static final int PAIR_PROCESS_COUNT = 3;
  private static final int MINIMUM_CALL_COUNT = 200;

  @Test
  void keepsAcknowledgedWritesWhicheverCallFails(@TempDir Path root) throws Exception {
    Path library = root.resolve("failing-calls.so");
    try (InputStream source = getClass().getResourceAsStream("/failing-calls.c")) {
      Files.copy(source, root.resolve("failing-calls.c"));
    }
    Process compiler =
        new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), "failing-calls.c")
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
    String diagnostics = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).as(diagnostics).isZero();
    List<Process> processes = new ArrayList<>();
    try {
      for (int index = 0; index < PROCESS_COUNT; index++) {
        Path directory = Files.createDirectory(root.resolve("process" + index));
        ProcessBuilder builder =
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx256m",
                    "-XX:TieredStopAtLevel=1",
                    "-XX:+UseSerialGC",
                    "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                    "-cp",
                    System.getProperty("java.class.path"),
                    Sweep.class.getName(),
                    directory.toString(),
                    Integer.toString(index))
                .redirectErrorStream(true)
                .redirectOutput(root.resolve(index + ".log").toFile());
        builder.environment().put("LD_PRELOAD", library.toString());
        builder.environment().put("FAULT_DIRECTORY", directory.resolve("data").toString());
        processes.add(builder.start());
      }
      for (int index = 0; index < PROCESS_COUNT; index++) {
        boolean hasEnded = processes.get(index).waitFor(5, TimeUnit.MINUTES);
        String output = Files.readString(root.resolve(index + ".log"));
        System.out.println(output);
        assertThat(hasEnded && processes.get(index).exitValue() == 0)
            .as(output.substring(Math.max(0, output.lastIndexOf("failed call"))))
            .isTrue();
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  /** The program of a child process. */
  static final class Sweep implements BodyListener {
    private static final Topology TOPOLOGY = Topology.SINGLE_NODE;

    /** A segment has an eighth of the snapshot interval, which is two writes. */
    private static final StorageSettings SETTINGS =
        new StorageSettings(8 * 2500, 2, Duration.ZERO, Duration.ZERO, Duration.ZERO, 0);

    private final Vertx vertx = Vertx.vertx();
    private final PeerClient client =
        new PeerClient(
            vertx,
            TOPOLOGY,
            new PeerAuthenticator(
                TOPOLOGY, new PeerSecurity("secret", null, null), () -> StoreIdentity.NONE),
            PeerPort.RAFT);
    private final List<String> acknowledgedKeys = new ArrayList<>();
    private final Path dataDirectory;
    private volatile boolean hasRemovedBody;
    private long nonce;

    private interface Action {
      void run(RaftMember member) throws IOException;
    }

    private Sweep(Path root) {
      dataDirectory = root.resolve("data");
    }

    public static void main(String[] arguments) {
      try {
        Path root = Path.of(arguments[0]);
        Database.loadLibrary(root);
        new Sweep(root).failEachCall(root.resolve("template"), Integer.parseInt(arguments[1]));
        System.exit(0);
      } catch (Throwable e) {
        e.printStackTrace();
        System.exit(1);
      }
    }

    private void failEachCall(Path template, int processIndex) throws IOException {
      runLeader(
          member -> {
            writeKeys(member, 3);
            takeSnapshot(member);
            writeKeys(member, 3);
          });
      Files.move(dataDirectory, template);
      int templateKeyCount = acknowledgedKeys.size();
      // Ratis formats a log after two consecutive errors, so some processes inject two at each
      // call of the start.
      int failureCount = processIndex < PAIR_PROCESS_COUNT ? 2 : 1;
      int step = failureCount == 2 ? PAIR_PROCESS_COUNT : PROCESS_COUNT - PAIR_PROCESS_COUNT;
      int skipCount = processIndex % step;
      for (boolean hasFailed = true; hasFailed; skipCount += step) {
        copyTemplate(template);
        acknowledgedKeys.subList(templateKeyCount, acknowledgedKeys.size()).clear();
        setFault(skipCount, failureCount);
        Exception failure = null;
        try {
          runLeader(
              member -> {
                assertKeysExist(member);
                if (failureCount == 1) {
                  writeKeys(member, 3);
                  takeSnapshot(member);
                }
              });
        } catch (IOException | RuntimeException e) {
          failure = e;
        }
        hasFailed = setFault(0, 0);
        assertThat(hasFailed || failure == null).as("failure without a fault: " + failure).isTrue();
        runLeader(this::assertKeysExist);
      }
      assertThat(skipCount).isGreaterThan(MINIMUM_CALL_COUNT);
      // The thread of the last member may still be ending.
      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().contains("cacheEviction"))
          .hasSizeLessThan(3);
    }

    /** Returns whether a call has failed since the previous invocation. */
    private static boolean setFault(int skipCount, int failureCount) {
      return !Files.notExists(Path.of("fault " + skipCount + " " + failureCount));
    }

    private void copyTemplate(Path template) throws IOException {
      DurableFiles.deleteTree(dataDirectory);
      try (Stream<Path> paths = Files.walk(template)) {
        for (Path path : paths.toList()) {
          Files.copy(path, dataDirectory.resolve(template.relativize(path)));
        }
      }
    }

    private void runLeader(Action action) throws IOException {
      try (DataDirectory directory = new DataDirectory(dataDirectory, TOPOLOGY, 0);
          RaftMember member =
              new RaftMember(
                  new ReplicaEnvironment(
                      TOPOLOGY, directory, SETTINGS, vertx.getOrCreateContext(), client),
                  0,
                  directory.getGroupDirectory(0).resolve("replica"),
                  this)) {
        member.startServer();
        member.adoptTerm(member.getStatus().term());
        member.startElection();
        waitUntil(member, member::isLeaderReady);
        action.run(member);
      }
    }

    /** Writes bodies conditionally, so a replay on a stale database reports them as removed. */
    private void writeKeys(RaftMember member, int keyCount) throws IOException {
      for (int index = 0; index < keyCount; index++) {
        String key = "key" + ++nonce;
        BodyId body = new BodyId(0, 1, nonce, 1 << 20, 7);
        Entry entry =
            new Entry(
                key,
                body.sizeBytes(),
                "e".repeat(1000),
                0,
                Map.of(),
                body.toName().getBytes(UTF_8));
        Mutation mutation = new Mutation(key, entry, new Condition(true, null));
        CompletableFuture<byte[]> reply =
            member.commitBatch(
                Codec.encodeBytes(new MutationBatch(0, nonce, 0, 0, 0, List.of(mutation))));
        waitUntil(member, reply::isDone);
        reply.join();
        acknowledgedKeys.add(key);
      }
    }

    private static void takeSnapshot(RaftMember member) throws IOException {
      member.compactLog(0);
      waitUntil(member, () -> member.getSnapshotIndex() == member.getLastApplied().getIndex());
    }

    private void assertKeysExist(RaftMember member) {
      assertThat(member.getState().readValues(acknowledgedKeys))
          .allMatch(value -> value.decodeEntry().isPresent());
      assertThat(hasRemovedBody).as("a live body was reported as removed").isFalse();
    }

    /** Throws if the member fails. Repeats an election whose vote was not saved. */
    private static void waitUntil(RaftMember member, BooleanSupplier condition) throws IOException {
      for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
        member.checkStorage();
        if (pollCount % 500 == 499 && member.isCandidate()) {
          member.adoptTerm(member.getStatus().term());
          member.startElection();
        }
        assertThat(pollCount).as("the member neither progresses nor fails").isLessThan(60_000);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    }

    @Override
    public void handleBodyAdded(BodyId body) {}

    @Override
    public void handleBodyRemoved(BodyId body) {
      hasRemovedBody = true;
    }

    @Override
    public void handleStateLoaded() {}
  }
}
