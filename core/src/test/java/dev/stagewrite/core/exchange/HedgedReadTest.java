package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HedgedReadTest {
  private static final CopyPair PAIR =
      CopyPair.findPair(new Location("s3://warehouse/t/stage/00/0@http,worker,1,ab.1.2.single"))
          .orElseThrow();

  private final CompletableFuture<Void> gate = new CompletableFuture<>();
  private final List<Location> readCopies = new CopyOnWriteArrayList<>();
  private final ByteBuffer result = ByteBuffer.allocate(4);
  private final RangeSink sink = (position, data) -> result.put(data);
  private Runnable duringRecordedRead = () -> {};
  private Runnable duringSpareRead = () -> {};

  /** Delivers each position as its value, and pauses before the last one. */
  private final ObjectStore store =
      new InterceptingObjectStore() {
        @Override
        protected <T> T intercept(
            Operation operation, Location location, Function<ObjectStore, T> request) {
          throw new AssertionError("Unexpected " + operation + " of " + location);
        }

        @Override
        public void readRange(
            Location location, @Nullable String etag, long offset, long length, RangeSink target) {
          readCopies.add(location);
          for (long position = offset; position < offset + length; position++) {
            if (position == offset + length - 1) {
              (location.equals(PAIR.recorded()) ? duringRecordedRead : duringSpareRead).run();
            }
            try {
              target.write(position, ByteBuffer.wrap(new byte[] {(byte) position}));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        }
      };

  @AfterEach
  void openGate() {
    gate.complete(null);
  }

  @Test
  void spareCompletesTheReadOfAStalledCopy() {
    duringRecordedRead = gate::join;
    readPair(Duration.ZERO);
    assertThat(result.array()).containsExactly(3, 4, 5, 6);
  }

  @Test
  void spareCompletesTheReadOfAnUnavailableCopy() {
    duringRecordedRead = () -> throwFailure(ErrorCode.STORE_UNAVAILABLE);
    assertThat(
            ExchangeStorage.STORE_ONLY.readRanges(
                store, List.of(new RangeRead(PAIR.recorded(), 3, 4, sink))))
        .isEmpty();
    assertThat(result.array()).containsExactly(3, 4, 5, 6);
  }

  @Test
  void slowCopyCompletesTheReadIfTheSpareIsLost() {
    duringRecordedRead = gate::join;
    duringSpareRead =
        () -> {
          gate.complete(null);
          throwFailure(ErrorCode.OBJECT_CHANGED);
        };
    readPair(Duration.ZERO);
    assertThat(result.array()).containsExactly(3, 4, 5, 6);
  }

  @Test
  void lossOfTheSpareIsNoLossOfAnUnavailableCopy() {
    duringRecordedRead = () -> throwFailure(ErrorCode.STORE_UNAVAILABLE);
    duringSpareRead = () -> throwFailure(ErrorCode.OBJECT_CHANGED);
    assertThatThrownBy(() -> readPair(Duration.ZERO)).hasMessage("Injected STORE_UNAVAILABLE");
  }

  @Test
  void timelyReadLeavesTheSpareAlone() {
    readPair(Duration.ofHours(1));
    assertThat(result.array()).containsExactly(3, 4, 5, 6);
    assertThat(readCopies).containsExactly(PAIR.recorded());
  }

  private void readPair(Duration delay) {
    new HedgedRead(store, 3, 4, sink).readPair(PAIR, delay);
  }

  private static void throwFailure(ErrorCode code) {
    throw StagewriteException.of(code, "Injected %s", code);
  }
}
