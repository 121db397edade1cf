package dev.stagewrite.store.body;

import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.GroupState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every body of one group, so that damage is repaired before a second copy has it too. A pass
 * can take days, so it starts at a random body: replicas then cover different bodies, and a node
 * that restarts often still reaches all of them.
 */
final class BodyScrubber {
  private static final int PAGE_SIZE = 1000;
  private static final long MAXIMUM_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(30);

  private final Duration interval;
  private final BodyFiles files;
  private final BodyMaintenance.Task replicaScrub;
  private long nextPassAtNanos;
  private long remainingBodyCount;
  private String lastName = "";
  private @Nullable BodyRange remainder;

  BodyScrubber(Duration interval, BodyFiles files, BodyMaintenance.Task replicaScrub) {
    this.interval = interval;
    this.files = files;
    this.replicaScrub = replicaScrub;
    nextPassAtNanos = System.nanoTime() + Math.min(interval.toNanos(), MAXIMUM_FIRST_DELAY_NANOS);
  }

  /** Verifies one segment, which limits the rate of reads. A failed read schedules the repair. */
  void scrubSegment(GroupState state) throws IOException, InterruptedException {
    BodyRange range = remainder != null ? remainder : findNextBody(state);
    if (range == null && System.nanoTime() - nextPassAtNanos < 0) {
      return;
    }
    nextPassAtNanos = System.nanoTime() + interval.toNanos();
    remainder = null;
    if (range == null) {
      chooseOrigin(state);
      replicaScrub.run(state);
    } else if (!range.body().hasSingleCopy() && state.isReferenced(range.body())) {
      files.openVerified(range.takeSegment(), bytes -> {}).close();
      remainder = range.skipSegment().length() > 0 ? range.skipSegment() : null;
    }
  }

  private @Nullable BodyRange findNextBody(GroupState state) {
    if (remainingBodyCount == 0) {
      return null;
    }
    remainingBodyCount--;
    BodyId body =
        Stream.of(lastName, "")
            .flatMap(name -> state.listBodies(name, 1).stream())
            .findFirst()
            .orElse(null);
    if (body == null) {
      return null;
    }
    lastName = body.toName();
    return BodyRange.ofWholeBody(body);
  }

  /** Counts the bodies and samples one uniformly. */
  private void chooseOrigin(GroupState state) {
    for (List<BodyId> page = state.listBodies("", PAGE_SIZE);
        !page.isEmpty();
        page = state.listBodies(page.get(page.size() - 1).toName(), PAGE_SIZE)) {
      for (BodyId body : page) {
        if (ThreadLocalRandom.current().nextLong(++remainingBodyCount) == 0) {
          lastName = body.toName();
        }
      }
    }
  }
}
