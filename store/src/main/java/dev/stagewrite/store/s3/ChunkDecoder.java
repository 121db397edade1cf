package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.buffer.Buffer;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an {@code aws-chunked} body as it arrives, and verifies its signatures if it has them.
 */
final class ChunkDecoder {
  private static final Pattern CHUNK_HEADER =
      Pattern.compile("([0-9a-fA-F]{1,15})(?:;chunk-signature=(.*))?");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final int MAXIMUM_LINE_BYTES = 256;
  private static final int MAXIMUM_TRAILER_LINE_COUNT = 8;

  private enum State {
    HEADER,
    DATA,
    DATA_END,
    TRAILER
  }

  private final @Nullable Signature signature;
  private final Consumer<Buffer> output;
  private final Digest chunkHash = Digest.ofHash("SHA-256");
  private final StringBuilder line = new StringBuilder();
  private final Map<String, String> trailers = new TreeMap<>();
  private State state = State.HEADER;
  private long remainingBytes;
  private String chunkSignature = "";
  private int trailerLineCount;

  /** {@code signature} is null for unsigned chunks. */
  ChunkDecoder(@Nullable Signature signature, Consumer<Buffer> output) {
    this.signature = signature;
    this.output = output;
  }

  void decodeData(Buffer data) {
    int position = 0;
    while (position < data.length()) {
      if (state == State.DATA) {
        int length = (int) Math.min(remainingBytes, data.length() - position);
        Buffer slice = data.slice(position, position + length);
        if (signature != null) {
          chunkHash.addData(slice);
        }
        output.accept(slice);
        position += length;
        remainingBytes -= length;
        state = remainingBytes == 0 ? State.DATA_END : State.DATA;
      } else {
        char next = (char) data.getUnsignedByte(position++);
        if (next == '\n') {
          decodeLine(line.toString().strip());
          line.setLength(0);
        } else if (line.append(next).length() > MAXIMUM_LINE_BYTES) {
          throw createMalformedException("a line is longer than " + MAXIMUM_LINE_BYTES + " bytes");
        }
      }
    }
  }

  private void decodeLine(String text) {
    if (state == State.HEADER) {
      Matcher matcher = CHUNK_HEADER.matcher(text);
      if (!matcher.matches()) {
        throw createMalformedException("a chunk header is invalid");
      }
      remainingBytes = Long.parseLong(matcher.group(1), 16);
      chunkSignature = String.valueOf(matcher.group(2));
      state = remainingBytes == 0 ? State.TRAILER : State.DATA;
      if (remainingBytes == 0) {
        verifyChunk();
      }
    } else if (state == State.DATA_END) {
      if (!text.isEmpty()) {
        throw createMalformedException("a chunk is longer than its header states");
      }
      verifyChunk();
      state = State.HEADER;
    } else {
      int colon = text.indexOf(':');
      if (++trailerLineCount > MAXIMUM_TRAILER_LINE_COUNT || (colon < 0 && !text.isEmpty())) {
        throw createMalformedException("the trailer is invalid");
      }
      if (colon >= 0) {
        trailers.put(
            text.substring(0, colon).toLowerCase(Locale.ROOT), text.substring(colon + 1).strip());
      }
    }
  }

  private void verifyChunk() {
    if (signature != null) {
      signature.verifyChunk(chunkHash.finishDigest(), chunkSignature);
    }
  }

  /** Checks that the body is complete, and returns its trailers. */
  Map<String, String> finishBody() {
    if (state != State.TRAILER) {
      throw createMalformedException("the final chunk is missing");
    }
    String trailerSignature = String.valueOf(trailers.remove(TRAILER_SIGNATURE));
    if (signature != null && !trailers.isEmpty()) {
      trailers.forEach(
          (name, value) -> chunkHash.addData(Buffer.buffer(name + ":" + value + "\n")));
      signature.verifyTrailer(chunkHash.finishDigest(), trailerSignature);
    }
    return trailers;
  }

  private static StoreException createMalformedException(String reason) {
    return S3Error.INCOMPLETE_BODY.createException("The aws-chunked body is malformed: " + reason);
  }
}
