package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.FileRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Answers one request with the concatenated ranges of exchange files, at the pace of its reader.
 */
final class RangeSender {
  private static final int CHUNK_BYTES = 128 << 10;

  private final ExchangeDirectory directory;
  private final HttpServerRequest request;
  private final Deque<FileRange> unsentRanges = new ArrayDeque<>();
  private long unsentBytes;

  RangeSender(ExchangeDirectory directory, HttpServerRequest request) {
    this.directory = directory;
    this.request = request;
  }

  /** Returns 0 for a missing or unreadable file, so that the reader gets its rows elsewhere. */
  private long getAvailableBytes(FileRange range) {
    try {
      return Files.size(directory.getFile(range));
    } catch (IOException e) {
      return 0;
    }
  }

  void sendRanges(List<FileRange> ranges) {
    List<String> missingIndexes = new ArrayList<>();
    for (int index = 0; index < ranges.size(); index++) {
      FileRange range = ranges.get(index);
      if (range.offset() + range.length() > getAvailableBytes(range)) {
        missingIndexes.add(String.valueOf(index));
      } else {
        unsentRanges.add(range);
        unsentBytes += range.length();
      }
    }
    HttpServerResponse response = request.response();
    response.putHeader("Content-Length", String.valueOf(unsentBytes));
    if (!missingIndexes.isEmpty()) {
      response.putHeader(FileRange.MISSING_HEADER, String.join(",", missingIndexes));
    }
    // sendfile avoids a copy, but puts the headers in a packet of their own.
    if (unsentRanges.size() == 1 && unsentBytes > CHUNK_BYTES) {
      FileRange range = unsentRanges.remove();
      response
          .sendFile(directory.getFile(range).toString(), range.offset(), range.length())
          .onFailure(failure -> request.connection().close());
    } else {
      sendChunk();
    }
  }

  private void sendChunk() {
    int sizeBytes = (int) Math.min(unsentBytes, CHUNK_BYTES);
    ByteBuf chunk = PooledByteBufAllocator.DEFAULT.directBuffer(sizeBytes, sizeBytes);
    try {
      fillChunk(chunk);
    } catch (IOException e) {
      // The reader repeats the request, and then learns which file is gone.
      chunk.release();
      request.connection().close();
      return;
    }
    unsentBytes -= sizeBytes;
    Buffer data = BufferInternal.buffer(Unpooled.unreleasableBuffer(chunk));
    (unsentBytes == 0 ? request.response().end(data) : request.response().write(data))
        .onComplete(
            result -> {
              chunk.release();
              if (result.failed()) {
                request.connection().close();
              } else if (unsentBytes > 0) {
                // A write that completes at once would otherwise recurse, and delay other
                // connections.
                requireNonNull(Vertx.currentContext()).runOnContext(unused -> sendChunk());
              }
            });
  }

  private void fillChunk(ByteBuf chunk) throws IOException {
    while (chunk.isWritable()) {
      FileRange range = unsentRanges.remove();
      try (FileChannel channel = FileChannel.open(directory.getFile(range))) {
        int count =
            chunk.writeBytes(
                channel, range.offset(), (int) Math.min(range.length(), chunk.writableBytes()));
        if (count < 0) {
          throw new EOFException(range + " exceeds its file");
        }
        if (count < range.length()) {
          unsentRanges.addFirst(
              new FileRange(range.path(), range.offset() + count, range.length() - count));
        }
      }
    }
  }
}
