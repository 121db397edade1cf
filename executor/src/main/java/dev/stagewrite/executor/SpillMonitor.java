package dev.stagewrite.executor;

import dev.stagewrite.engine.Engine;
import java.io.File;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Samples the size of an engine's temporary files until it is closed. */
final class SpillMonitor implements AutoCloseable {
  private static final Executor SAMPLER =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final Engine engine;
  private final AtomicLong peakBytes;
  private volatile boolean isClosed;

  /** Starts to raise {@code peakBytes} to each larger sample. */
  SpillMonitor(Engine engine, AtomicLong peakBytes) {
    this.engine = engine;
    this.peakBytes = peakBytes;
    SAMPLER.execute(this::takeSample);
  }

  private void takeSample() {
    if (!isClosed) {
      File[] files = engine.getDirectory().resolve("spill").toFile().listFiles();
      if (files != null) {
        peakBytes.accumulateAndGet(Arrays.stream(files).mapToLong(File::length).sum(), Math::max);
      }
      SAMPLER.execute(this::takeSample);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
