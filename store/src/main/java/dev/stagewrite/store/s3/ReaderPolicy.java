package dev.stagewrite.store.s3;

import java.util.regex.Pattern;

/**
 * Limits the reader key to what a reader of a table needs. Plans, job records and the coordinators'
 * lease hold SQL and parameters, and exchange data holds rows that a query may exclude.
 */
final class ReaderPolicy {
  private static final Pattern TABLE_DIRECTORY = Pattern.compile("(^|/)(data|metadata)/");

  private static final Pattern TABLE_FILE_SUFFIX =
      Pattern.compile(
          "(\\.(parquet|avro|orc|puffin|stats|checksums|metadata\\.json(\\.gz)?)|/version-hint\\.text)\\z");

  /** The objects against which a reader checks the version pointer. */
  private static final Pattern POINTER_EVIDENCE =
      Pattern.compile("(^|/)(_pointers/[0-9]+|_dropping|_dropped)\\z");

  /** A table can itself lie below a directory that is named data or metadata. */
  private static final Pattern JOB_DIRECTORY = Pattern.compile("(^|/)(_jobs|_exchange)/");

  private ReaderPolicy() {}

  /** Throws AccessDenied unless the reader key may apply {@code operation} to {@code key}. */
  static void checkAccess(S3Operation operation, String key) {
    if (operation.isWrite()) {
      throw S3Error.ACCESS_DENIED.createException("The access key may only read");
    }
    if (operation == S3Operation.GET_OBJECT && !isTableObject(key)) {
      throw S3Error.ACCESS_DENIED.createException(
          "The access key may only read the data and metadata files of tables");
    }
  }

  private static boolean isTableObject(String key) {
    return !JOB_DIRECTORY.matcher(key).find()
        && (POINTER_EVIDENCE.matcher(key).find()
            || (TABLE_DIRECTORY.matcher(key).find() && TABLE_FILE_SUFFIX.matcher(key).find()));
  }
}
