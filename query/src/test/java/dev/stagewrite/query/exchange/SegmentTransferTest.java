package dev.stagewrite.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.query.input.InputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTransferTest {
  private static final Location OBJECT = Location.parse("s3://warehouse/map");
  private final Random random = new Random(1);
  private int requestCount;

  /** Delivers a range in pieces of random sizes, and starts again partway, as a retry does. */
  private ObjectStore createStore(byte[] content) {
    return new InterceptingObjectStore() {
      @Override
      protected <T> T intercept(
          Operation operation, Location location, Function<ObjectStore, T> request) {
        throw new UnsupportedOperationException(operation.name());
      }

      @Override
      public void readRange(
          Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
        requestCount++;
        for (long end : List.of(offset + random.nextLong(length), offset + length)) {
          for (int position = (int) offset; position < end; ) {
            int count = (int) Math.min(end - position, 1 + random.nextInt(300));
            try {
              sink.write(position, ByteBuffer.wrap(content, position, count));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            position += count;
          }
        }
      }
    };
  }

  @Test
  void segmentsOfABucketArriveInOrderThroughOneRequest(@TempDir Path directory) throws IOException {
    List<byte[]> expectedContents = new ArrayList<>();
    try (SegmentSpool spool = new SegmentSpool(Files.createFile(directory.resolve("spool")))) {
      for (int index = 0; index < 60; index++) {
        byte[] content = new byte[1 + random.nextInt(400)];
        random.nextBytes(content);
        spool.addSegment(index % 3, Payload.of(content), 1);
        if (index % 3 == 1) {
          expectedContents.add(content);
        }
      }
      List<InputFile> files =
          SegmentDownload.fetchSegments(
              createStore(spool.toPayload().openStream().readAllBytes()),
              spool.describeSegments().findRanges(OBJECT, 1),
              directory);
      assertThat(files)
          .zipSatisfy(
              expectedContents,
              (file, content) -> assertThat(file.location().toPath()).hasBinaryContent(content));
    }
    assertThat(requestCount).isEqualTo(1);
    assertThat(directory.resolve("spool")).doesNotExist();
  }
}
