package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import io.vertx.core.buffer.Buffer;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The checksums and the size that one CompleteMultipartUpload states. */
final class CompletionChecksums {
  private final Map<String, Map<String, String>> partChecksums = new TreeMap<>();
  private final Map<String, String> objectChecksums = new TreeMap<>();
  private final Map<String, Digest> digests = new HashMap<>();
  private final @Nullable String type;
  private final @Nullable String objectSize;

  CompletionChecksums(S3Request request) {
    type = request.getHeader(RequestHeaders.CHECKSUM_TYPE);
    objectSize = request.getHeader(RequestHeaders.OBJECT_SIZE);
    for (String header : Digest.CHECKSUM_HEADERS) {
      String value = request.getHeader(header);
      if (value != null) {
        objectChecksums.put(header, value);
        digests.put(header, Digest.ofHeader(header));
      }
    }
  }

  /** Records the checksums among the children of a {@code Part} element. */
  void addPart(String partKey, Map<String, String> elements) {
    elements.forEach(
        (name, value) -> {
          if (name.startsWith("Checksum") && !value.isBlank()) {
            String header =
                Digest.HEADER_PREFIX + name.substring("Checksum".length()).toLowerCase(Locale.ROOT);
            if (!Digest.CHECKSUM_HEADERS.contains(header)) {
              throw S3Error.NOT_IMPLEMENTED.createException(
                  "The element " + name + " is not implemented");
            }
            partChecksums
                .computeIfAbsent(partKey, unused -> new TreeMap<>())
                .put(header, value.strip());
          }
        });
  }

  /** Returns a text that identifies the stated values; empty if there are none. */
  String formatValues() {
    return partChecksums.isEmpty() && objectChecksums.isEmpty() && objectSize == null
        ? ""
        : partChecksums + " " + objectChecksums + " " + objectSize;
  }

  /**
   * Returns whether {@code object} has the stated size, and each stated object checksum is stored
   * in it or is that of the {@code partKeys}' stated checksums. The caller has identified those
   * parts by their ETags.
   */
  boolean matchesObject(Entry object, Collection<String> partKeys) {
    List<Map<String, String>> statedParts =
        partKeys.stream().map(key -> partChecksums.getOrDefault(key, Map.of())).toList();
    return (objectSize == null || objectSize.equals(Long.toString(object.sizeBytes())))
        && objectChecksums.entrySet().stream()
            .allMatch(
                stated ->
                    object.attributes().entrySet().contains(stated)
                        || matchesComposite(stated.getKey(), statedParts));
  }

  private boolean matchesComposite(String header, List<Map<String, String>> parts) {
    String expected = objectChecksums.get(header);
    String composite = computeComposite(header, parts);
    return composite != null
        && !"FULL_OBJECT".equalsIgnoreCase(type)
        && (composite.equals(expected) || (composite + "-" + parts.size()).equals(expected));
  }

  /** Compares the stated values with {@code sizeBytes} and the checksums of the stored parts. */
  void verifyParts(List<Entry> parts, long sizeBytes) {
    if (objectSize != null
        && S3Request.parseNumber(RequestHeaders.OBJECT_SIZE, objectSize) != sizeBytes) {
      throw S3Error.INVALID_REQUEST.createException(
          "The parts have %d bytes, but the request states %s=%s"
              .formatted(sizeBytes, RequestHeaders.OBJECT_SIZE, objectSize));
    }
    for (Entry part : parts) {
      partChecksums
          .getOrDefault(part.key(), Map.of())
          .forEach(
              (header, expected) -> {
                String actual = part.attributes().get(header);
                if (!expected.equals(actual)) {
                  throw S3Error.INVALID_PART.createException(
                      "The part with ETag %s was uploaded with %s=%s, but the request states %s"
                          .formatted(part.etag(), header, actual, expected));
                }
              });
    }
  }

  void addData(Buffer data) {
    digests.values().forEach(digest -> digest.addData(data));
  }

  /**
   * Verifies the object's checksums after its last byte, and returns the full-object ones by header
   * name. A request without a checksum type may state either kind.
   */
  Map<String, String> verifyObject(List<Entry> parts) {
    Map<String, String> verified = new HashMap<>();
    List<Map<String, String>> storedParts = parts.stream().map(Entry::attributes).toList();
    digests.forEach(
        (header, digest) -> {
          String expected = objectChecksums.get(header);
          if (matchesComposite(header, storedParts)) {
            return;
          }
          if ("COMPOSITE".equalsIgnoreCase(type)) {
            throw S3Error.BAD_DIGEST.createException(
                "The parts have the composite %s=%s, but the request states %s"
                    .formatted(header, computeComposite(header, storedParts), expected));
          }
          verified.put(header, RequestBody.verifyDigest(header, digest.finishDigest(), expected));
        });
    return verified;
  }

  /** Returns the checksum of the parts' checksums, or null if a part has no valid one. */
  private static @Nullable String computeComposite(String header, List<Map<String, String>> parts) {
    Digest digest = Digest.ofHeader(header);
    for (Map<String, String> part : parts) {
      String checksum = part.get(header);
      if (checksum == null) {
        return null;
      }
      try {
        digest.addData(Buffer.buffer(Base64.getDecoder().decode(checksum)));
      } catch (IllegalArgumentException e) {
        return null;
      }
    }
    return Base64.getEncoder().encodeToString(digest.finishDigest());
  }
}
