package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one type of record: {@code {"formatVersion":V,"crc32c":C,"value":...}}, where
 * C covers the bytes of the value. Version 1 has no checksum.
 *
 * @param name identifies the type in messages and in the versions that a worker reports
 * @param version1Upgrade converts a value of version 1 in place; those of later versions need no
 *     conversion
 */
public record RecordFormat<T>(String name, Class<T> type, Consumer<ObjectNode> version1Upgrade) {
  /** The version of every record that this release writes, and the highest that it reads. */
  public static final int VERSION = 4;

  private static final Pattern HEADER_PATTERN =
      Pattern.compile(
          "\\{\"formatVersion\":([2-9]|[1-9]\\d{1,8}),\"crc32c\":(-?\\d{1,10}),\"value\":");
  private static final int MAXIMUM_HEADER_LENGTH = 64;

  /** Returns a format whose earlier values need no conversion. */
  public static <T> RecordFormat<T> of(String name, Class<T> type) {
    return new RecordFormat<>(name, type, value -> {});
  }

  /** Returns a copy that applies {@code upgrade} to the value of a version 1 record. */
  public RecordFormat<T> withVersion1Upgrade(Consumer<ObjectNode> upgrade) {
    return new RecordFormat<>(name, type, upgrade);
  }

  /** Encodes {@code value} in its envelope. */
  public byte[] encodeRecord(T value) {
    byte[] content = Json.encodeValue(value);
    int checksum = computeChecksum(VERSION, content, 0, content.length);
    byte[] header =
        ("{\"formatVersion\":" + VERSION + ",\"crc32c\":" + checksum + ",\"value\":")
            .getBytes(ISO_8859_1);
    return ByteBuffer.allocate(header.length + content.length + 1)
        .put(header)
        .put(content)
        .put((byte) '}')
        .array();
  }

  /**
   * Decodes a record of this or an earlier version. An error names {@code source}.
   *
   * @throws StagewriteException UNSUPPORTED_FORMAT for a later version or an unknown property;
   *     CORRUPT_DATA for any other defect
   */
  public T decodeRecord(byte[] content, Object source) {
    try {
      Matcher header = matchHeader(content);
      T value =
          header.lookingAt()
              ? decodeWithChecksum(content, header, source)
              : decodeVersion1(content, source);
      if (value == null) {
        throw new IOException("the value is null");
      }
      return value;
    } catch (IOException | IllegalArgumentException e) {
      throw Json.describeDecodingFailure(source, e);
    }
  }

  /** Returns the version of a record that {@link #decodeRecord} accepts. */
  public static int parseVersion(byte[] content) {
    Matcher header = matchHeader(content);
    return header.lookingAt() ? Integer.parseInt(header.group(1)) : 1;
  }

  private static Matcher matchHeader(byte[] content) {
    return HEADER_PATTERN.matcher(
        new String(content, 0, Math.min(content.length, MAXIMUM_HEADER_LENGTH), ISO_8859_1));
  }

  /** Reads the record at {@code location}, or returns empty if there is none. */
  public Optional<T> findRecord(ObjectStore store, Location location) {
    return store.getObject(location).map(object -> decodeRecord(object.content(), location));
  }

  /**
   * Writes a record unless {@code location} has one. False can be caused by this very write after a
   * resend, so a caller that needs the stored value reads it back.
   */
  public boolean createRecord(ObjectStore store, Location location, T value) {
    return store
        .putObject(location, Payload.of(encodeRecord(value)), WriteCondition.IF_ABSENT)
        .isPresent();
  }

  private @Nullable T decodeWithChecksum(byte[] content, Matcher header, Object source)
      throws IOException {
    int storedVersion = Integer.parseInt(header.group(1));
    int length = content.length - header.end() - 1;
    long checksum = Long.parseLong(header.group(2));
    IntPredicate hasChecksumOfVersion =
        version ->
            content[content.length - 1] == '}'
                && computeChecksum(version, content, header.end(), length) == checksum;
    // A later version with the checksum of a known one is a damaged digit.
    if (storedVersion > VERSION
        && IntStream.rangeClosed(3, VERSION).noneMatch(hasChecksumOfVersion)) {
      checkVersion(storedVersion, source);
    }
    if (!hasChecksumOfVersion.test(storedVersion)) {
      throw new IOException("its value does not have crc32c=" + header.group(2));
    }
    return storedVersion >= 3
        ? Json.STRICT_READER.forType(type).readValue(content, header.end(), length)
        : Json.STRICT_READER.treeToValue(Json.MAPPER.readTree(content, header.end(), length), type);
  }

  private @Nullable T decodeVersion1(byte[] content, Object source) throws IOException {
    JsonNode envelope = Json.MAPPER.readTree(content);
    int storedVersion = envelope.required("formatVersion").intValue();
    checkVersion(storedVersion, source);
    JsonNode value = envelope.required("value");
    if (storedVersion != 1 || envelope.size() != 2) {
      throw new IOException("its envelope is not that of formatVersion=" + storedVersion);
    }
    if (value instanceof ObjectNode object) {
      version1Upgrade.accept(object);
    }
    return Json.STRICT_READER.treeToValue(value, type);
  }

  /** One flipped bit changes version 3 to 2, so from version 3 the checksum depends on it. */
  private static int computeChecksum(int version, byte[] content, int offset, int length) {
    return Digests.computeCrc32c(content, offset, length) ^ (version == 2 ? 0 : version);
  }

  private void checkVersion(int storedVersion, Object source) {
    if (storedVersion > VERSION) {
      throw StagewriteException.of(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Record %s has formatVersion=%d, but this release reads %s records up to formatVersion=%d. Use the release that wrote it",
          source,
          storedVersion,
          name,
          VERSION);
    }
  }
}
