package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.body.TrailerVerifier.Result;
import dev.stagewrite.store.s3.Digest;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.GroupState;
import dev.stagewrite.store.state.StoredValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Detects the file of another body in place of one without a checksum mask, as release 0.1.0 wrote
 * them. Its block checksums are valid, so it is compared with the digest in the object's entry. A
 * {@link TrailerVerifier} decides if the entry has none, or if a block is damaged and peers have
 * the body. Thread-safe; methods block.
 */
final class UnmaskedBodies {
  private static final int PAGE_SIZE = 1000;
  private static final Pattern MD5_ETAG = Pattern.compile("\"([0-9a-f]{32})\"");

  private record ExpectedDigest(String header, String base64Value) {}

  private final Supplier<Optional<GroupState>> stateSupplier;
  private final TrailerVerifier trailerVerifier;

  /** The key of each inner map is the CRC32C of a file's trailer. */
  private final Map<BodyId, Map<Long, Result>> results = new ConcurrentHashMap<>();

  private @Nullable Map<BodyId, ExpectedDigest> digests;

  /** {@code stateSupplier} returns the state of the replica if it has caught up. */
  UnmaskedBodies(Supplier<Optional<GroupState>> stateSupplier, TrailerVerifier trailerVerifier) {
    this.stateSupplier = stateSupplier;
    this.trailerVerifier = trailerVerifier;
  }

  /** Returns whether {@code path} is the file of another body. Reads a whole file at most once. */
  boolean isForeignFile(BodyId body, Path path) throws IOException {
    byte[] trailer = BlockChecksums.readTrailer(body, path);
    long trailerChecksum = BlockChecksums.computeChecksum(trailer);
    ExpectedDigest expected = loadDigests().get(body);
    Map<Long, Result> resultsByTrailer = results.computeIfAbsent(body, key -> new HashMap<>());
    Result result;
    synchronized (resultsByTrailer) {
      result = resultsByTrailer.get(trailerChecksum);
      if (result == null) {
        if (expected == null) {
          result = Result.UNKNOWN;
        } else if (matchesCrc32c(body, trailer, expected)
            || trailerVerifier.isConfirmed(body, trailerChecksum)) {
          result = Result.MATCH;
        } else {
          result = verifyDigest(body, path, trailerChecksum, expected);
          if (result == Result.MATCH) {
            trailerVerifier.recordDigestMatch(body, trailerChecksum);
          }
        }
        resultsByTrailer.put(trailerChecksum, result);
      }
    }
    if (result == Result.UNKNOWN) {
      result = trailerVerifier.verifyTrailer(body, trailerChecksum);
      if (result == Result.MATCH) {
        synchronized (resultsByTrailer) {
          resultsByTrailer.put(trailerChecksum, result);
        }
      }
    }
    return result == Result.MISMATCH;
  }

  /** The CRC32C of a value follows from those of its blocks, so no block is read. */
  private static boolean matchesCrc32c(BodyId body, byte[] trailer, ExpectedDigest expected) {
    return expected.header().equals("x-amz-checksum-crc32c")
        && body.sizeBytes() + trailer.length == BlockChecksums.computeFileSize(body)
        && ByteBuffer.wrap(Base64.getDecoder().decode(expected.base64Value())).getInt()
            == BlockChecksums.combineChecksums(trailer, body.sizeBytes());
  }

  private Result verifyDigest(BodyId body, Path path, long trailerChecksum, ExpectedDigest expected)
      throws IOException {
    Digest digest = Digest.ofHeader(expected.header());
    ByteBuffer buffer = ByteBuffer.allocate(4 * BlockChecksums.BLOCK_BYTES);
    RangeReader reader = new RangeReader(path, BodyRange.ofWholeBody(body), false);
    try (reader) {
      while (reader.getRemainder().length() > 0) {
        digest.updater().accept(reader.readNext(buffer));
      }
    } catch (IOException e) {
      if (!trailerVerifier.hasIndependentCopy()
          && trailerVerifier.verifyTrailer(body, trailerChecksum) != Result.MISMATCH) {
        throw e;
      }
      // The other blocks of a damaged file may be the only intact ones in the group.
      return Result.UNKNOWN;
    }
    return Base64.getEncoder().encodeToString(digest.finishDigest()).equals(expected.base64Value())
        ? Result.MATCH
        : Result.MISMATCH;
  }

  /** Scans the entries once, because the state has no index from a body to its key. */
  private synchronized Map<BodyId, ExpectedDigest> loadDigests() {
    if (digests == null) {
      GroupState state =
          stateSupplier
              .get()
              .orElseThrow(
                  () ->
                      Failures.createUnavailable(
                          "the replica cannot verify a body before it has caught up"));
      Map<BodyId, ExpectedDigest> loaded = new HashMap<>();
      String lastKey = "";
      List<StoredValue> page;
      do {
        page = state.listValues(new Listing("", lastKey, PAGE_SIZE, null));
        for (StoredValue value : page) {
          Entry entry = value.decodeEntry().orElseThrow();
          lastKey = entry.key();
          BodyId.findBody(entry)
              .filter(body -> body.checksumMask() == 0)
              .ifPresent(body -> findDigest(entry).ifPresent(digest -> loaded.put(body, digest)));
        }
      } while (!page.isEmpty());
      digests = loaded;
    }
    return digests;
  }

  private static Optional<ExpectedDigest> findDigest(Entry entry) {
    for (String header : Digest.CHECKSUM_HEADERS) {
      String value = entry.attributes().get(header);
      if (value != null) {
        return Optional.of(new ExpectedDigest(header, value));
      }
    }
    Matcher etag = MD5_ETAG.matcher(entry.etag());
    return etag.matches()
        ? Optional.of(
            new ExpectedDigest(
                "x-amz-checksum-md5",
                Base64.getEncoder().encodeToString(HexFormat.of().parseHex(etag.group(1)))))
        : Optional.empty();
  }
}
