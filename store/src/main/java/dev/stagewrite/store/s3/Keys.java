package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;

/** The layout of buckets, objects, uploads and parts in the key-value store. */
final class Keys {
  static final String BUCKET_PREFIX = "b/";
  static final String UPLOAD_PREFIX = "u/";
  static final String PART_PREFIX = "p/";

  /** Separates an object key from an upload id, and sorts before every other character. */
  static final char UPLOAD_SEPARATOR = '\0';

  /** The order of listings. */
  static final Comparator<String> ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private Keys() {}

  static String formatObjectKey(String bucket, String key) {
    return "o/" + bucket + "/" + key;
  }

  static String formatUploadPrefix(String bucket, String keyPrefix) {
    return UPLOAD_PREFIX + bucket + "/" + keyPrefix;
  }

  static String formatUploadKey(String bucket, String key, String uploadId) {
    return formatUploadPrefix(bucket, key) + UPLOAD_SEPARATOR + uploadId;
  }

  static String formatPartPrefix(String uploadId) {
    return PART_PREFIX + uploadId + "/";
  }

  static String formatPartKey(String uploadId, int partNumber) {
    return formatPartPrefix(uploadId) + String.format(Locale.ROOT, "%05d", partNumber);
  }
}
