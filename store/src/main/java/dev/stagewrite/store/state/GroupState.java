package dev.stagewrite.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.Listing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Applies batches to a {@link Database} and queries it. The first character of a database key is
 * the kind of its record.
 */
public record GroupState(Database database) {
  private static final String ENTRY = "e";
  private static final String INLINE_VALUE = "v";
  private static final String BODY = "b";
  private static final String SESSION = "s";
  private static final byte[] EMPTY = new byte[0];
  private static final WriteOptions WITHOUT_LOG = new WriteOptions().setDisableWAL(true);

  /**
   * Applies the log entry at {@code logIndex} atomically, and returns the sender's encoded {@link
   * SessionRecord}.
   */
  public byte[] applyBatch(MutationBatch batch, long logIndex, BodyListener listener) {
    return database.runAction(
        open -> {
          SessionRecord session = readSession(open, batch.nodeIndex());
          if (session != null && !isNew(batch, session)) {
            return Codec.encodeBytes(session);
          }
          List<Runnable> notifications = new ArrayList<>();
          List<Outcome> outcomes = new ArrayList<>();
          Map<String, Optional<Entry>> written = new HashMap<>();
          try (WriteBatch changes = new WriteBatch()) {
            for (Mutation mutation : batch.mutations()) {
              Optional<Entry> cached = written.get(mutation.key());
              Entry previous =
                  (cached != null
                          ? cached
                          : new StoredValue(open.get(encodeKey(ENTRY, mutation.key())), null)
                              .decodeEntry())
                      .orElse(null);
              Outcome outcome =
                  mutation.condition().evaluate(previous == null ? null : previous.etag());
              outcomes.add(outcome);
              if (outcome == Outcome.WRITTEN) {
                replaceEntry(changes, mutation, previous);
                written.put(mutation.key(), Optional.ofNullable(mutation.entry()));
                BodyId.findBody(mutation.entry())
                    .ifPresent(body -> notifications.add(() -> listener.handleBodyAdded(body)));
              }
              BodyId.findBody(outcome == Outcome.WRITTEN ? previous : mutation.entry())
                  .ifPresent(body -> notifications.add(() -> listener.handleBodyRemoved(body)));
            }
            byte[] response =
                Codec.encodeBytes(
                    new SessionRecord(
                        batch.nonce(),
                        batch.sequence() == 0 ? logIndex : batch.epoch(),
                        batch.sequence(),
                        batch.bodyWatermark(),
                        outcomes));
            changes.put(encodeKey(SESSION, Integer.toString(batch.nodeIndex())), response);
            open.write(WITHOUT_LOG, changes);
            notifications.forEach(Runnable::run);
            return response;
          }
        });
  }

  private static boolean isNew(MutationBatch batch, SessionRecord session) {
    return batch.sequence() == 0
        ? batch.nonce() != session.nonce()
        : batch.epoch() == session.epoch() && batch.sequence() > session.sequence();
  }

  private static void replaceEntry(WriteBatch changes, Mutation mutation, @Nullable Entry previous)
      throws RocksDBException {
    if (previous != null) {
      changes.delete(encodeKey(ENTRY, mutation.key()));
      changes.delete(getValueKey(previous));
    }
    Entry entry = mutation.entry();
    if (entry != null) {
      boolean inline = BodyId.findBody(entry).isEmpty();
      changes.put(
          encodeKey(ENTRY, mutation.key()),
          Codec.encodeBytes(inline ? StoredValue.replaceLocator(entry, EMPTY) : entry));
      changes.put(getValueKey(entry), inline ? entry.locator() : EMPTY);
    }
  }

  private static byte[] getValueKey(Entry entry) {
    return BodyId.findBody(entry)
        .map(body -> encodeKey(BODY, body.toName()))
        .orElseGet(() -> encodeKey(INLINE_VALUE, entry.key()));
  }

  /** Returns one value for each key, all from the same state. */
  public List<StoredValue> readValues(List<String> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    // Not multiGetAsList, which reports an I/O error as a missing key.
    return database.runAction(
        open -> {
          Snapshot snapshot = open.getSnapshot();
          try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
            List<StoredValue> values = new ArrayList<>(keys.size());
            for (String key : keys) {
              byte[] entry = open.get(options, encodeKey(ENTRY, key));
              values.add(
                  new StoredValue(
                      entry,
                      entry == null ? null : open.get(options, encodeKey(INLINE_VALUE, key))));
            }
            return values;
          } finally {
            open.releaseSnapshot(snapshot);
          }
        });
  }

  /** Returns the entries of {@code listing}, one for each child prefix, without inline values. */
  public List<StoredValue> listValues(Listing listing) {
    return scanRecords(ENTRY, listing, iterator -> new StoredValue(iterator.value(), null));
  }

  /**
   * Returns the first {@code limit} referenced bodies whose names sort after {@code startAfter}.
   */
  public List<BodyId> listBodies(String startAfter, int limit) {
    return scanRecords(
        BODY,
        new Listing("", startAfter, limit, null),
        iterator -> BodyId.parseName(decodeName(iterator)).orElseThrow());
  }

  private <T> List<T> scanRecords(
      String kind, Listing listing, Function<RocksIterator, T> decoder) {
    byte[] prefix = encodeKey(kind, listing.prefix());
    byte[] start =
        encodeKey(kind, listing.startAfter().isEmpty() ? "" : listing.startAfter() + "\0");
    // Without a bound, RocksDB walks the tombstones that follow the prefix. UTF-8 has no byte 0xFF.
    byte[] end = prefix.clone();
    end[end.length - 1]++;
    return database.runAction(
        open -> {
          List<T> records = new ArrayList<>();
          try (Slice bound = new Slice(end);
              ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
              RocksIterator iterator = open.newIterator(options)) {
            iterator.seek(Arrays.compareUnsigned(start, prefix) > 0 ? start : prefix);
            while (iterator.isValid() && records.size() < listing.limit()) {
              records.add(decoder.apply(iterator));
              if (listing.delimiter() != null
                  && listing.findChildPrefix(decodeName(iterator)).isPresent()) {
                iterator.seek(
                    encodeKey(kind, listing.getPositionAfter(decodeName(iterator)) + "\0"));
              } else {
                iterator.next();
              }
            }
            iterator.status();
          }
          return records;
        });
  }

  private static String decodeName(RocksIterator iterator) {
    return new String(iterator.key(), UTF_8).substring(1);
  }

  public boolean isReferenced(BodyId body) {
    return database.runAction(open -> open.get(encodeKey(BODY, body.toName())) != null);
  }

  /**
   * Returns whether neither this state nor any later one references {@code body}. The answer is
   * safe on a replica that lags.
   */
  public boolean isGarbage(BodyId body) {
    // The session is read first: a commit between the two reads is then seen by the second.
    return database.runAction(
            open -> {
              SessionRecord session = readSession(open, body.nodeIndex());
              return session != null && !session.canCommit(body);
            })
        && !isReferenced(body);
  }

  private static @Nullable SessionRecord readSession(RocksDB open, int nodeIndex)
      throws RocksDBException {
    byte[] content = open.get(encodeKey(SESSION, Integer.toString(nodeIndex)));
    return content == null ? null : Codec.decodeBytes(content, SessionRecord.class);
  }

  private static byte[] encodeKey(String kind, String name) {
    return (kind + name).getBytes(UTF_8);
  }
}
