package dev.stagewrite.store.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.AsyncFile;
import io.vertx.core.file.OpenOptions;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.streams.WriteStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** Keeps entries and small values in RocksDB, and large values in files. */
public final class SingleNodeStore implements KeyValueStore {
  private static final int INLINE_LIMIT_BYTES = 64 * 1024;
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private final Vertx vertx;
  private final Path bodyDirectory;
  private final RocksDB database;
  private final WriteOptions syncOptions;
  private final Object[] locks = Stream.generate(Object::new).limit(1024).toArray();

  /** Opens or creates the store in {@code directory}. */
  public SingleNodeStore(Vertx vertx, Path directory) throws IOException, RocksDBException {
    this.vertx = vertx;
    this.bodyDirectory = Files.createDirectories(directory.resolve("bodies"));
    this.database = RocksDB.open(directory.resolve("entries").toString());
    this.syncOptions = new WriteOptions().setSync(true);
  }

  @Override
  public Health getHealth() {
    return new Health(true, 0, List.of(), 0);
  }

  @Override
  public Future<Optional<Entry>> getEntry(String key) {
    return vertx.executeBlocking(() -> Optional.ofNullable(readEntry(key)), false);
  }

  @Override
  public ValueWriter startWrite(String key, long sizeBytes) {
    Buffer inlineValue = Buffer.buffer();
    String fileName = UUID.randomUUID().toString();
    AsyncFile file =
        sizeBytes <= INLINE_LIMIT_BYTES
            ? null
            : vertx
                .fileSystem()
                .openBlocking(bodyDirectory.resolve(fileName).toString(), new OpenOptions());
    return new ValueWriter() {
      private Future<Void> appends = Future.succeededFuture();

      @Override
      public Future<Void> appendData(Buffer data) {
        if (file == null) {
          inlineValue.appendBuffer(data);
        } else {
          appends = appends.compose(unused -> file.write(data));
        }
        return appends;
      }

      @Override
      public Future<Outcome> commitValue(
          String etag, Map<String, String> attributes, Condition condition) {
        Entry entry =
            new Entry(
                key,
                sizeBytes,
                etag,
                System.currentTimeMillis(),
                attributes,
                file == null ? inlineValue.getBytes() : fileName.getBytes(UTF_8));
        return (file == null
                ? appends
                : appends.compose(unused -> file.flush()).eventually(file::close))
            .compose(unused -> vertx.executeBlocking(() -> writeEntry(entry, condition), false));
      }

      @Override
      public void discardValue() {
        if (file != null) {
          file.close()
              .onComplete(
                  unused -> vertx.fileSystem().delete(bodyDirectory.resolve(fileName).toString()));
        }
      }
    };
  }

  private Outcome writeEntry(Entry entry, Condition condition)
      throws IOException, RocksDBException {
    if (entry.sizeBytes() > INLINE_LIMIT_BYTES) {
      try (FileChannel directory = FileChannel.open(bodyDirectory)) {
        directory.force(true);
      }
    }
    synchronized (getLock(entry.key())) {
      Entry previous = readEntry(entry.key());
      Outcome outcome = condition.evaluate(previous == null ? null : previous.etag());
      if (outcome == Outcome.WRITTEN) {
        database.put(syncOptions, entry.key().getBytes(UTF_8), MAPPER.writeValueAsBytes(entry));
      }
      deleteBody(outcome == Outcome.WRITTEN ? previous : entry);
      return outcome;
    }
  }

  @Override
  public Future<Void> deleteKeys(List<String> keys) {
    return vertx
        .executeBlocking(
            () -> {
              for (String key : keys) {
                synchronized (getLock(key)) {
                  Entry previous = readEntry(key);
                  database.delete(syncOptions, key.getBytes(UTF_8));
                  deleteBody(previous);
                }
              }
              return true;
            },
            false)
        .mapEmpty();
  }

  @Override
  public Future<List<Entry>> listEntries(String prefix, String startAfter, int limit) {
    return vertx.executeBlocking(
        () -> {
          List<Entry> entries = new ArrayList<>();
          try (RocksIterator iterator = database.newIterator()) {
            for (iterator.seek(
                    (startAfter.compareTo(prefix) < 0 ? prefix : startAfter + "\0")
                        .getBytes(UTF_8));
                iterator.isValid()
                    && entries.size() < limit
                    && new String(iterator.key(), UTF_8).startsWith(prefix);
                iterator.next()) {
              entries.add(MAPPER.readValue(iterator.value(), Entry.class));
            }
          }
          return entries;
        },
        false);
  }

  @Override
  public Future<Void> sendValue(Entry entry, long offset, long length, WriteStream<Buffer> output) {
    if (entry.sizeBytes() <= INLINE_LIMIT_BYTES) {
      return output.end(
          Buffer.buffer(entry.locator()).slice((int) offset, (int) (offset + length)));
    }
    String path = getBodyPath(entry).toString();
    return output instanceof HttpServerResponse response
        ? response.sendFile(path, offset, length)
        : vertx
            .fileSystem()
            .open(path, new OpenOptions().setWrite(false).setCreate(false))
            .compose(
                file ->
                    file.setReadPos(offset)
                        .setReadLength(length)
                        .pipeTo(output)
                        .eventually(file::close));
  }

  private Object getLock(String key) {
    return locks[Math.floorMod(key.hashCode(), locks.length)];
  }

  private @Nullable Entry readEntry(String key) throws IOException, RocksDBException {
    byte[] content = database.get(key.getBytes(UTF_8));
    return content == null ? null : MAPPER.readValue(content, Entry.class);
  }

  private Path getBodyPath(Entry entry) {
    return bodyDirectory.resolve(new String(entry.locator(), UTF_8));
  }

  private void deleteBody(@Nullable Entry entry) throws IOException {
    if (entry != null && entry.sizeBytes() > INLINE_LIMIT_BYTES) {
      Files.deleteIfExists(getBodyPath(entry));
    }
  }

  @Override
  public void close() {
    database.close();
  }
}
