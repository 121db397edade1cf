package dev.stagewrite.store.s3;

import java.util.Set;

/** The S3 operations that the store implements. */
enum S3Operation {
  LIST_BUCKETS(false),
  CREATE_BUCKET(true),
  HEAD_BUCKET(false),
  GET_BUCKET_LOCATION(false),
  DELETE_BUCKET(true),
  LIST_OBJECTS(false),
  DELETE_OBJECTS(true),
  PUT_OBJECT(true),
  GET_OBJECT(false),
  HEAD_OBJECT(false),
  DELETE_OBJECT(true),
  LIST_UPLOADS(false),
  CREATE_UPLOAD(true),
  UPLOAD_PART(true),
  LIST_PARTS(false),
  COMPLETE_UPLOAD(true),
  ABORT_UPLOAD(true);

  private static final Set<String> SELECTORS =
      Set.of("delete", "location", "uploads", "uploadId", "partNumber");
  private static final Set<String> ARGUMENTS =
      Set.of(
          "x-id",
          "list-type",
          "prefix",
          "delimiter",
          "max-keys",
          "marker",
          "start-after",
          "continuation-token",
          "encoding-type",
          "fetch-owner",
          "max-uploads",
          "key-marker",
          "upload-id-marker",
          "max-parts",
          "part-number-marker");
  private final boolean isWrite;

  S3Operation(boolean isWrite) {
    this.isWrite = isWrite;
  }

  boolean isWrite() {
    return isWrite;
  }

  /**
   * Returns the operation of a request. An unknown subresource, such as {@code ?acl}, is refused.
   */
  static S3Operation of(S3Request request) {
    StringBuilder route =
        new StringBuilder(request.getMethod())
            .append(
                request.getBucket().isEmpty()
                    ? " /"
                    : request.getKey().isEmpty() ? " bucket" : " object");
    for (String name : request.getParameters().keySet()) {
      if (SELECTORS.contains(name)) {
        route.append(' ').append(name);
      } else if (!ARGUMENTS.contains(name)) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "The query parameter '" + name + "' is not implemented");
      }
    }
    S3Operation operation =
        switch (route.toString()) {
          case "GET /" -> LIST_BUCKETS;
          case "PUT bucket" -> CREATE_BUCKET;
          case "HEAD bucket" -> HEAD_BUCKET;
          case "GET bucket location" -> GET_BUCKET_LOCATION;
          case "DELETE bucket" -> DELETE_BUCKET;
          case "GET bucket" -> LIST_OBJECTS;
          case "POST bucket delete" -> DELETE_OBJECTS;
          case "PUT object" -> PUT_OBJECT;
          case "GET object" -> GET_OBJECT;
          case "HEAD object" -> HEAD_OBJECT;
          case "DELETE object" -> DELETE_OBJECT;
          case "GET bucket uploads" -> LIST_UPLOADS;
          case "POST object uploads" -> CREATE_UPLOAD;
          case "PUT object partNumber uploadId" -> UPLOAD_PART;
          case "GET object uploadId" -> LIST_PARTS;
          case "POST object uploadId" -> COMPLETE_UPLOAD;
          case "DELETE object uploadId" -> ABORT_UPLOAD;
          default ->
              throw S3Error.NOT_IMPLEMENTED.createException(
                  "The operation '" + route + "' is not implemented");
        };
    RequestHeaders.requireSupported(request, operation);
    return operation;
  }
}
