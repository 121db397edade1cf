package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.CallOption;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.SimulatedTime;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 calls the members 0, 1 and 2 of a simulated group. */
class LeaderCallerTest {
  private static final int NONE = -1;
  private final SimulatedTime time = new SimulatedTime();
  private final Random random = new Random(1);
  private final List<Integer> writeReceivers = new ArrayList<>();
  private LeaderCaller caller = createCaller(4, 3);
  private int leader;
  private int unreachableMember = NONE;
  private long commitMillis = 5;
  private int maximumTransitMillis = 1;
  private int probeCount;

  private LeaderCaller createCaller(int nodeCount, int nodeIndex) {
    List<HostAndPort> peers =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> HostAndPort.create("host" + node, 1))
            .toList();
    return new LeaderCaller(time, random, new Topology(peers, nodeIndex), 0, this::callMember);
  }

  private Future<Buffer> callMember(
      int member, PeerOperation operation, Buffer content, Set<CallOption> options) {
    boolean isWrite = operation == PeerOperation.WRITE_KEYS;
    if (isWrite) {
      writeReceivers.add(member);
    } else {
      probeCount++;
    }
    if (member == unreachableMember) {
      return Promise.<Buffer>promise().future();
    }
    return time.delayValue(1 + random.nextInt(maximumTransitMillis), member)
        .compose(
            unused ->
                member == leader || (leader != NONE && options.contains(CallOption.RELAY))
                    ? time.delayValue(isWrite ? commitMillis : 1, Codec.encodeBuffer("done"))
                    : Future.failedFuture(Failures.createUnavailable("not the leader")));
  }

  private Future<String> runWrite() {
    Future<String> result =
        caller.callLeader(PeerOperation.WRITE_KEYS, "batch", Set.of(), String.class);
    time.runUntil(result);
    return result;
  }

  @Test
  void fastWriteSendsNoProbe() {
    assertThat(runWrite().result()).isEqualTo("done");
    assertThat(probeCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void slowLeaderReceivesEachWriteOnce(int seed) {
    random.setSeed(seed);
    maximumTransitMillis = 300;
    for (int count = 0; count < 200; count++) {
      commitMillis = random.nextInt(15_000);
      assertThat(runWrite().result()).isEqualTo("done");
    }
    assertThat(writeReceivers).hasSize(200).containsOnly(0);
  }

  @Test
  void slowWritesSucceedAgainAfterStall() {
    commitMillis = 60_000;
    assertThat(runWrite().cause()).hasMessageContaining("did not complete a request in 20000 ms");
    assertThat(caller.hasOutage()).isTrue();
    commitMillis = 2000;
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(caller.hasOutage()).isFalse();
  }

  @Test
  void followsElectionAfterPause() {
    unreachableMember = 0;
    leader = NONE;
    time.setTimer(800, () -> leader = 2);
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(writeReceivers).containsExactly(0, 2);
    assertThat(time.getMillis()).isLessThan(950);
  }

  @Test
  void groupWithoutLeaderGetsOnlyProbesAndThenFailsSooner() {
    leader = NONE;
    assertThat(runWrite().cause()).hasMessageContaining("no reachable leader with a majority");
    assertThat(time.getMillis()).isBetween(6000L, 6200L);
    assertThat(runWrite().failed()).isTrue();
    assertThat(time.getMillis()).isLessThan(8000);
    assertThat(writeReceivers).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 64, 250, 1000})
  void allNonMembersTogetherSendFewMessagesDuringOutage(int nodeCount) {
    caller = createCaller(nodeCount, 3);
    leader = NONE;
    runWrite();
    probeCount = 0;
    writeReceivers.clear();
    long startMillis = time.getMillis();
    while (time.getMillis() < startMillis + 100_000) {
      assertThat(runWrite().cause()).hasMessageContaining("node 0: not the leader");
    }
    assertThat(writeReceivers).isEmpty();
    int probesPerSecond = probeCount * (nodeCount - 3) / 100;
    assertThat(probesPerSecond).isLessThan(160);

    leader = 1;
    long recoveryMillis = time.getMillis();
    while (runWrite().failed()) {
      assertThat(time.getMillis() - recoveryMillis).isLessThan(13L * nodeCount + 1500);
    }
    assertThat(caller.hasOutage()).isFalse();
  }

  @Test
  void memberSearchesDuringOutage() {
    caller = createCaller(250, 2);
    leader = NONE;
    runWrite();
    long electionMillis = time.getMillis() + 700;
    time.setTimer(700, () -> leader = 1);
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(time.getMillis()).isLessThan(electionMillis + 150);
  }

  @Test
  void pollsReportAnOutageOnlyAfterTheTimeoutOfCalls() {
    leader = NONE;
    while (!caller.hasOutage()) {
      time.runUntil(caller.pollLeader().transform(unused -> time.delayValue(50, "retry")));
    }
    assertThat(time.getMillis()).isBetween(6000L, 6200L);

    unreachableMember = 0;
    leader = 2;
    while (caller.hasOutage()) {
      time.runUntil(caller.pollLeader().transform(unused -> time.delayValue(50, "retry")));
    }
    assertThat(time.getMillis()).isLessThan(8600);
  }

  @Test
  void relaysSlowWritesOnceAndReturnsToDirectLink() {
    unreachableMember = 0;
    commitMillis = 8000;
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(writeReceivers).hasSize(3).containsOnlyOnce(0);

    unreachableMember = NONE;
    commitMillis = 5;
    time.runUntil(time.delayValue(2000, "idle"));
    assertThat(runWrite().succeeded()).isTrue();
    assertThat(writeReceivers).hasSize(4).endsWith(0);
  }
}
