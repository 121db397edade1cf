package dev.stagewrite.plan;

import dev.stagewrite.core.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The batch descriptions of a large stage record, as chunks of compressed JSON. Every worker holds
 * the record, which can have a million batches, and runs few of them. Immutable and thread-safe.
 */
final class PackedBatches extends AbstractList<BatchDescription> {
  /** A chunk of this many batches compresses well, and is decoded in about a millisecond. */
  static final int CHUNK_SIZE = 512;

  private final List<byte[]> chunks;
  private final int size;
  private volatile DecodedChunk lastChunk;

  private record DecodedChunk(int index, List<BatchDescription> batches) {}

  PackedBatches(List<byte[]> chunks) {
    this.chunks = chunks;
    lastChunk = decodeChunk(chunks.size() - 1);
    size = lastChunk.index() * CHUNK_SIZE + lastChunk.batches().size();
  }

  static List<byte[]> encodeChunks(List<BatchDescription> batches) {
    List<byte[]> chunks = new ArrayList<>();
    for (int first = 0; first < batches.size(); first += CHUNK_SIZE) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (OutputStream output = new GZIPOutputStream(bytes)) {
        output.write(
            Json.encodeValue(batches.subList(first, Math.min(batches.size(), first + CHUNK_SIZE))));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      chunks.add(bytes.toByteArray());
    }
    return chunks;
  }

  private DecodedChunk decodeChunk(int index) {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(chunks.get(index)))) {
      return new DecodedChunk(
          index, List.of(Json.STRICT_READER.readValue(input, BatchDescription[].class)));
    } catch (IOException e) {
      throw Json.describeDecodingFailure("of a stage", e);
    }
  }

  @Override
  public BatchDescription get(int index) {
    DecodedChunk chunk = lastChunk;
    if (chunk.index() != index / CHUNK_SIZE) {
      chunk = decodeChunk(index / CHUNK_SIZE);
      lastChunk = chunk;
    }
    return chunk.batches().get(index % CHUNK_SIZE);
  }

  @Override
  public int size() {
    return size;
  }
}
