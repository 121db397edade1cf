package dev.stagewrite.store.body;

import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.GroupState;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Deletes the body files of one group that no state will reference again. */
final class BodyCollector {
  private static final int FILES_PER_STEP = 100;

  private record Deletion(BodyId body, long dueAtNanos) {}

  private record Scan(DirectoryStream<Path> stream, Iterator<Path> paths) {}

  private final StorageSettings settings;
  private final BodyFiles files;
  private final Queue<Deletion> deletions = new ConcurrentLinkedQueue<>();
  private @Nullable Scan scan;
  private long scannedAtNanos = System.nanoTime();

  BodyCollector(StorageSettings settings, BodyFiles files) {
    this.settings = settings;
    this.files = files;
  }

  /** May be called on any thread. */
  void scheduleDeletion(BodyId body) {
    deletions.add(new Deletion(body, System.nanoTime() + settings.deletionDelay().toNanos()));
  }

  /** Deletes the files that are due, and examines the next files of the directory. */
  void collectGarbage(GroupState state) throws IOException {
    for (Deletion next = deletions.peek();
        next != null && System.nanoTime() - next.dueAtNanos() >= 0;
        next = deletions.peek()) {
      // A notification can come from a state that has been discarded since.
      if (!state.isReferenced(deletions.remove().body())) {
        files.deleteBody(next.body());
      }
    }
    if (scan == null) {
      if (System.nanoTime() - scannedAtNanos < settings.scanInterval().toNanos()) {
        return;
      }
      DirectoryStream<Path> stream = files.openDirectory();
      scan = new Scan(stream, stream.iterator());
    }
    Iterator<Path> paths = scan.paths();
    try {
      for (int fileCount = 0; fileCount < FILES_PER_STEP && paths.hasNext(); fileCount++) {
        BodyId.parseName(String.valueOf(paths.next().getFileName()))
            .filter(state::isGarbage)
            .ifPresent(this::scheduleDeletion);
      }
      if (!paths.hasNext()) {
        endScan();
      }
    } catch (DirectoryIteratorException e) {
      endScan();
      throw e;
    }
  }

  void endScan() throws IOException {
    Scan ended = scan;
    scan = null;
    scannedAtNanos = System.nanoTime();
    if (ended != null) {
      ended.stream().close();
    }
  }
}
