package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.internal.AwsErrorCode;

/** Classifies an error response that the SDK has received. */
record SdkErrorResponse(String method, Location location, AwsServiceException exception) {
  /** S3 also sends these in a response with status 200, and for single keys of a bulk delete. */
  static boolean isTransientCode(String code) {
    return AwsErrorCode.isRetryableErrorCode(code)
        || AwsErrorCode.isThrottlingErrorCode(code.replaceFirst("^KMS\\.", ""))
        || code.equals("ServiceUnavailable");
  }

  /** Returns whether the error is a result of the request, such as a missing key. */
  boolean isResult(Set<Integer> expectedStatuses) {
    if (getCode().equals("NoSuchUpload")) {
      return method.equals("DELETE");
    }
    // S3 names what is missing. A proxy without a route to it does not.
    boolean isFromProxy = getStatus() == 404 && getCode().isEmpty() && method.equals("GET");
    return expectedStatuses.contains(getStatus())
        && !isFromProxy
        && !exception.isClockSkewException()
        && !getCode().equals("NoSuchBucket");
  }

  /**
   * Returns STORE_UNAVAILABLE if the request can be repeated, and CONFLICT if its multipart upload
   * must start again.
   */
  StagewriteException toException(S3Settings settings) {
    if (getCode().equals("NoSuchBucket")) {
      return StagewriteException.ofInvalidInput("Bucket '%s' does not exist", location.getBucket());
    }
    return new StagewriteException(
        chooseErrorCode(settings),
        "%s %s failed with HTTP %d %s: %s%s"
            .formatted(
                method,
                location,
                getStatus(),
                getCode(),
                exception.getMessage(),
                formatAdvice(settings.region())),
        exception);
  }

  private ErrorCode chooseErrorCode(S3Settings settings) {
    int status = getStatus();
    if (getCode().equals("ObjectLost")) {
      return ErrorCode.CORRUPT_DATA;
    }
    if (getCode().equals("NoSuchUpload") || (status == 409 && method.equals("POST"))) {
      return ErrorCode.CONFLICT;
    }
    // The store does not implement a configured header, such as that of encryption.
    if (status == 501 && method.equals("PUT")) {
      return ErrorCode.INVALID_INPUT;
    }
    // A response to HEAD has no error code.
    boolean mayHaveExpired =
        getCode().matches("ExpiredToken|TokenRefreshRequired")
            || (status == 400 && method.equals("HEAD"));
    boolean isRetryable =
        S3ErrorResponse.isTransientStatus(status)
            || isTransientCode(getCode())
            || exception.isClockSkewException()
            || (mayHaveExpired && !(settings.credentials() instanceof StaticCredentialsProvider));
    return isRetryable ? ErrorCode.STORE_UNAVAILABLE : S3ErrorResponse.choosePermanentCode(status);
  }

  private String formatAdvice(String region) {
    String bucketRegion =
        exception
            .awsErrorDetails()
            .sdkHttpResponse()
            .firstMatchingHeader("x-amz-bucket-region")
            .orElse(region);
    if (!bucketRegion.equals(region)) {
      return "; set AWS_REGION=" + bucketRegion;
    }
    if (getStatus() == 403) {
      return switch (getCode()) {
        case "InvalidObjectState" ->
            "; the object is archived, so restore it or exclude it from the input";
        case "InvalidAccessKeyId", "SignatureDoesNotMatch" ->
            "; check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        default ->
            "; check the permissions of AWS_ACCESS_KEY_ID, or for a catalog's table those of the credentials that it vends";
      };
    }
    return String.valueOf(exception.getMessage()).toLowerCase(Locale.ROOT).contains("checksum")
        ? "; if the store does not support checksum headers, set STAGEWRITE_S3_CHECKSUM=md5"
        : "";
  }

  private String getCode() {
    return Objects.requireNonNullElse(exception.awsErrorDetails().errorCode(), "");
  }

  /** Returns the error's usual status, even if the error arrived in a response with status 200. */
  private int getStatus() {
    return switch (getCode()) {
      case "NoSuchKey" -> 404;
      case "ConditionalRequestConflict", "OperationAborted" -> 409;
      case "PreconditionFailed" -> 412;
      default -> exception.statusCode();
    };
  }
}
