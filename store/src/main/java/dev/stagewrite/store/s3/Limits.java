package dev.stagewrite.store.s3;

import java.time.Duration;

/** The limits on a request. docs/s3-api.md states the same values. */
final class Limits {
  static final int KEY_BYTES = 1024;
  static final int REQUEST_LINE_BYTES = 16 << 10;
  static final int HEADER_BYTES = 16 << 10;
  static final int USER_METADATA_BYTES = 2 << 10;
  static final int DOCUMENT_BYTES = 4 << 20;
  static final long BODY_BYTES = 5L << 30;
  static final long MULTIPART_OBJECT_BYTES = 32L << 30;
  static final long MINIMUM_PART_BYTES = 5L << 20;
  static final int PART_COUNT = 10_000;
  static final int PAGE_SIZE = 1000;
  static final int BUCKET_PAGE_SIZE = 10_000;
  static final int DELETE_COUNT = 1000;
  static final Duration CLOCK_SKEW = Duration.ofMinutes(15);
  static final Duration UPLOAD_AGE = Duration.ofDays(7);

  private Limits() {}
}
