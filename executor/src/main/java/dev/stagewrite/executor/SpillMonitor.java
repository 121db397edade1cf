package dev.stagewrite.executor;

import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.engine.Engine;
import java.io.IOException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the size of an engine's temporary files until it is closed. */
final class SpillMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpillMonitor.class);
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
      try {
        long sizeBytes =
            LocalFiles.listChildren(engine.getDirectory().resolve("spill")).values().stream()
                .mapToLong(BasicFileAttributes::size)
                .sum();
        peakBytes.accumulateAndGet(sizeBytes, Math::max);
      } catch (IOException e) {
        LOGGER.debug("A sample of the spill files is skipped: {}", e.toString());
      }
      SAMPLER.execute(this::takeSample);
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
