package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;

/**
 * Classifies an error response of the bundled store.
 *
 * @param isSkewed whether the request was signed with a time far from the store's
 */
record S3ErrorResponse(S3Call call, int status, S3Xml.ErrorDocument error, boolean isSkewed) {
  static boolean isTransientStatus(int status) {
    return status == 408
        || status == 409
        || status == 429
        || (status >= 500 && status != 501 && status != 507);
  }

  /** Returns whether the error is a result of the call, such as a missing key. */
  boolean isExpected() {
    return (call.expectedStatuses.contains(status) || (status == 507 && call.allowsAbandonment()))
        && !isSkewed
        && !isFromProxy()
        && !error.code().equals("NoSuchBucket");
  }

  /** Returns STORE_UNAVAILABLE if the call can be repeated. */
  StagewriteException toException() {
    if (error.code().equals("NoSuchBucket")) {
      return StagewriteException.ofInvalidInput(
          "Bucket '%s' does not exist", call.location.getBucket());
    }
    return new StagewriteException(
        chooseErrorCode(),
        (call + " failed with HTTP " + status + " " + error.code()).strip()
            + (error.message().isEmpty() ? "" : ": " + error.message())
            + formatAdvice(),
        null);
  }

  /** The store names what is missing. A proxy without a route to it does not. */
  private boolean isFromProxy() {
    return status == 404 && error.code().isEmpty() && call.method.equals("GET");
  }

  private ErrorCode chooseErrorCode() {
    if (error.code().equals("ObjectLost")) {
      return ErrorCode.CORRUPT_DATA;
    }
    return isSkewed || isTransientStatus(status)
        ? ErrorCode.STORE_UNAVAILABLE
        : choosePermanentCode(status);
  }

  /** Returns the code of a response that is not repeated. */
  static ErrorCode choosePermanentCode(int status) {
    return status == 401 || status == 403 ? ErrorCode.ACCESS_DENIED : ErrorCode.FAILURE;
  }

  private String formatAdvice() {
    if (status == 403 && error.code().isEmpty()) {
      return "; check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and their permissions";
    }
    return isFromProxy() ? "; the response has no S3 error code, so check the endpoint" : "";
  }
}
