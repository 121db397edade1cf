package dev.stagewrite.store.body;

import dev.stagewrite.store.state.BodyId;
import java.util.Objects;

/** A range of bytes of a body. */
public record BodyRange(BodyId body, long offset, long length) {
  /** The unit in which bodies are copied through memory. */
  static final int SEGMENT_BYTES = 2 << 20;

  public BodyRange {
    Objects.checkFromIndexSize(offset, length, body.sizeBytes());
  }

  static BodyRange ofWholeBody(BodyId body) {
    return new BodyRange(body, 0, body.sizeBytes());
  }

  /** Returns the first segment of this range. */
  BodyRange takeSegment() {
    return takeSegment(SEGMENT_BYTES);
  }

  BodyRange takeSegment(int segmentBytes) {
    return new BodyRange(body, offset, Math.min(length, segmentBytes));
  }

  /** Returns what follows the first segment; it may have length 0. */
  BodyRange skipSegment() {
    return skipSegment(SEGMENT_BYTES);
  }

  BodyRange skipSegment(int segmentBytes) {
    long skipped = Math.min(length, segmentBytes);
    return new BodyRange(body, offset + skipped, length - skipped);
  }

  boolean contains(BodyRange other) {
    return body.equals(other.body)
        && offset <= other.offset
        && other.offset + other.length <= offset + length;
  }
}
