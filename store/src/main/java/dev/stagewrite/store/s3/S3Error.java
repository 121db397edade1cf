package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.StoreException;

/** The S3 error codes of the front end, with their HTTP statuses. */
enum S3Error {
  AUTHORIZATION_HEADER_MALFORMED(400, "AuthorizationHeaderMalformed"),
  BAD_DIGEST(400, "BadDigest"),
  CONTENT_SHA256_MISMATCH(400, "XAmzContentSHA256Mismatch"),
  ENTITY_TOO_LARGE(400, "EntityTooLarge"),
  ENTITY_TOO_SMALL(400, "EntityTooSmall"),
  INCOMPLETE_BODY(400, "IncompleteBody"),
  INVALID_ARGUMENT(400, "InvalidArgument"),
  INVALID_BUCKET_NAME(400, "InvalidBucketName"),
  INVALID_PART(400, "InvalidPart"),
  INVALID_PART_ORDER(400, "InvalidPartOrder"),
  INVALID_REQUEST(400, "InvalidRequest"),
  INVALID_URI(400, "InvalidURI"),
  KEY_TOO_LONG(400, "KeyTooLongError"),
  MALFORMED_XML(400, "MalformedXML"),
  METADATA_TOO_LARGE(400, "MetadataTooLarge"),
  ACCESS_DENIED(403, "AccessDenied"),
  INVALID_ACCESS_KEY_ID(403, "InvalidAccessKeyId"),
  REQUEST_TIME_TOO_SKEWED(403, "RequestTimeTooSkewed"),
  SIGNATURE_DOES_NOT_MATCH(403, "SignatureDoesNotMatch"),
  NO_SUCH_BUCKET(404, "NoSuchBucket"),
  NO_SUCH_KEY(404, "NoSuchKey"),
  NO_SUCH_UPLOAD(404, "NoSuchUpload"),
  BUCKET_NOT_EMPTY(409, "BucketNotEmpty"),
  CONDITIONAL_REQUEST_CONFLICT(409, "ConditionalRequestConflict"),
  MISSING_CONTENT_LENGTH(411, "MissingContentLength"),
  PRECONDITION_FAILED(412, "PreconditionFailed"),
  INVALID_RANGE(416, "InvalidRange"),
  INTERNAL_ERROR(500, "InternalError"),
  NOT_IMPLEMENTED(501, "NotImplemented"),
  SLOW_DOWN(503, "SlowDown");

  private final int status;
  private final String code;

  S3Error(int status, String code) {
    this.status = status;
    this.code = code;
  }

  StoreException createException(String message) {
    return new StoreException(status, code, message);
  }

  boolean matches(StoreException exception) {
    return code.equals(exception.getCode());
  }
}
