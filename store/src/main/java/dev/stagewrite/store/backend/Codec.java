package dev.stagewrite.store.backend;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes messages, log entries and stored records as CBOR. */
public final class Codec {
  /**
   * Bounds the heap of a decoded message. The largest write batch has at most half as many tokens.
   */
  private static final long MAXIMUM_TOKEN_COUNT = 1_100_000;

  private static final CBORMapper MAPPER =
      new CBORMapper(
          CBORFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxTokenCount(MAXIMUM_TOKEN_COUNT).build())
              .build());

  private Codec() {}

  /**
   * Builds the encoders and decoders of {@code types}, which is slow enough to block an event loop.
   */
  public static void prepareTypes(Class<?>... types) {
    for (Class<?> type : types) {
      MAPPER.writerFor(type);
      MAPPER.readerFor(type);
    }
  }

  public static byte[] encodeBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Buffer encodeBuffer(Object value) {
    return Buffer.buffer(encodeBytes(value));
  }

  public static <T> T decodeBytes(byte[] content, Class<T> type) {
    try {
      T value = MAPPER.readValue(content, type);
      if (value == null) {
        throw new IOException("Expected " + type.getSimpleName() + ", but the message is null");
      }
      return value;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Decodes a peer's request, or throws a failure with status 400. */
  public static <T> T decodeRequest(byte[] content, Class<T> type) {
    try {
      return decodeBytes(content, type);
    } catch (UncheckedIOException e) {
      throw Failures.createInvalidMessage(String.valueOf(e.getMessage()));
    }
  }

  public static <T> T decodeBuffer(Buffer content, Class<T> type) {
    return decodeBytes(content.getBytes(), type);
  }
}
