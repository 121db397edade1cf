package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Locale;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import software.amazon.awssdk.awscore.internal.AwsErrorCode;

/**
 * Classifies an error response to a call.
 *
 * @param isSkewed whether the request was signed with a time far from the store's
 */
record S3Refusal(S3Call call, int status, S3Xml.ErrorDocument error, boolean isSkewed) {
  /** Returns whether the refusal is a result of the call, such as a missing key. */
  boolean isExpected() {
    if (error.code().equals("NoSuchUpload")) {
      return call.method.equals("DELETE");
    }
    return call.expectedStatuses.contains(status)
        && !isSkewed
        && !isFromProxy()
        && !error.code().equals("NoSuchBucket");
  }

  /**
   * Returns STORE_UNAVAILABLE if the call can be repeated, and CONFLICT if its multipart upload
   * must start again.
   */
  StagewriteException toException(HttpResponse response, String region) {
    if (error.code().equals("NoSuchBucket")) {
      return StagewriteException.ofInvalidInput(
          "Bucket '%s' does not exist", call.location.getBucket());
    }
    Header requestId = response.getFirstHeader("x-amz-request-id");
    return new StagewriteException(
        chooseErrorCode(),
        (call + " failed with HTTP " + status + " " + error.code()).strip()
            + (error.message().isEmpty() ? "" : ": " + error.message())
            + (requestId == null ? "" : " (request id " + requestId.getValue() + ")")
            + formatAdvice(response, region),
        null);
  }

  /** S3 names what is missing. A proxy without a route to it does not. */
  private boolean isFromProxy() {
    return status == 404 && error.code().isEmpty() && call.method.equals("GET");
  }

  private ErrorCode chooseErrorCode() {
    if (error.code().equals("ObjectLost")) {
      return ErrorCode.CORRUPT_DATA;
    }
    boolean isCompletion = call.method.equals("POST") && call.parameters.containsKey("uploadId");
    if (isCompletion && (status == 409 || error.code().equals("NoSuchUpload"))) {
      return ErrorCode.CONFLICT;
    }
    boolean isRetryable =
        isSkewed
            || status == 408
            || status == 409
            || status == 429
            || (status >= 500 && status != 501 && status != 507)
            || AwsErrorCode.isRetryableErrorCode(error.code())
            || AwsErrorCode.isThrottlingErrorCode(error.code().replaceFirst("^KMS\\.", ""));
    return isRetryable ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.FAILURE;
  }

  private String formatAdvice(HttpResponse response, String region) {
    Header bucketRegion = response.getFirstHeader("x-amz-bucket-region");
    if (bucketRegion != null && !bucketRegion.getValue().equals(region)) {
      return "; set AWS_REGION=" + bucketRegion.getValue();
    }
    if (status == 403 && error.code().isEmpty()) {
      return "; check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and their permissions";
    }
    if ((status == 400 || status == 501)
        && error.message().toLowerCase(Locale.ROOT).contains("checksum")) {
      return "; if the store does not support checksum headers, set STAGEWRITE_S3_CHECKSUM=md5";
    }
    return isFromProxy() ? "; the response has no S3 error code, so check the endpoint" : "";
  }
}
