package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** AWS S3 and compatible stores, through the SDK's client. */
public final class SdkObjectStore implements ObjectStore, AutoCloseable {
  private interface BodyReader<T> {
    T readBody(GetObjectResponse response, InputStream body) throws IOException;
  }

  private final S3Settings settings;
  private final SdkOptions options;
  private final SdkTransport transport;

  /**
   * Creates a client for the first endpoint of {@code settings}, or for AWS; it sends no request.
   */
  public SdkObjectStore(S3Settings settings, SdkOptions options) {
    this.settings = settings;
    this.options = options;
    transport = new SdkTransport(settings, options);
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    return requestWholeObject(
        location,
        (response, body) -> {
          StorageErrors.checkReadableAtOnce(
              location, Objects.requireNonNullElse(response.contentLength(), 0L));
          return new StoredObject(body.readAllBytes(), requireEtag(response.eTag()));
        });
  }

  @Override
  public Optional<BoundedRead> getBoundedObject(Location location, int limitBytes) {
    return requestWholeObject(location, (response, body) -> BoundedRead.readBody(body, limitBytes));
  }

  private <T> Optional<T> requestWholeObject(Location location, BodyReader<T> reader) {
    if (location.getKey().isEmpty()) {
      return Optional.empty();
    }
    GetObjectRequest.Builder request =
        GetObjectRequest.builder()
            .checksumMode(
                settings.checksum() == S3Settings.UploadChecksum.CRC32C
                    ? ChecksumMode.ENABLED
                    : null);
    return requestObject(location, request, Set.of(404), reader);
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    if (location.getKey().isEmpty()) {
      return Optional.empty();
    }
    return sendHead(
        location,
        response -> {
          String etag = requireEtag(response.eTag());
          return new ObjectInfo(location, response.contentLength(), etag);
        });
  }

  @Override
  public Optional<Duration> findObjectAge(Location location) {
    return sendHead(
        location,
        response ->
            S3ObjectStore.computeAge(
                name ->
                    response
                        .sdkHttpResponse()
                        .firstMatchingHeader(name)
                        .orElseThrow(() -> StorageErrors.createMissingHeaderException(name))));
  }

  private <T> Optional<T> sendHead(Location location, Function<HeadObjectResponse, T> parser) {
    return HeadRequest.sendRequest(
        this,
        location,
        () ->
            transport.sendCall(
                "HEAD",
                location,
                (client, configuration) -> {
                  try {
                    HeadObjectResponse response =
                        client.headObject(
                            request ->
                                request
                                    .overrideConfiguration(configuration)
                                    .bucket(location.getBucket())
                                    .key(location.getKey()));
                    return new HeadRequest.Result<>(Optional.of(parser.apply(response)), true);
                  } catch (AwsServiceException e) {
                    if (!new SdkErrorResponse("HEAD", location, e).isResult(Set.of(404))) {
                      throw e;
                    }
                    SdkHttpResponse response = e.awsErrorDetails().sdkHttpResponse();
                    return new HeadRequest.Result<>(
                        Optional.empty(),
                        HeadRequest.isStoreResponse(
                            name -> response.firstMatchingHeader(name).isPresent()));
                  }
                }));
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    if (length == 0) {
      return;
    }
    String range = offset + "-" + (offset + length - 1);
    Optional<Boolean> isComplete =
        requestObject(
            location,
            GetObjectRequest.builder().ifMatch(etag).range("bytes=" + range),
            Set.of(404, 412, 416),
            (response, body) -> {
              // The headers are checked too, because a store may ignore Range or If-Match.
              boolean hasRange =
                  response.contentRange() != null
                      ? response.contentRange().startsWith("bytes " + range + "/")
                      : offset == 0 && Objects.equals(response.contentLength(), length);
              if (!hasRange
                  || (etag != null
                      && !etag.replace("\"", "")
                          .equals(requireEtag(response.eTag()).replace("\"", "")))) {
                throw StorageErrors.createChangedException(location, etag);
              }
              sink.copyStream(body, location, offset, length);
              return true;
            });
    if (isComplete.isEmpty()) {
      throw StorageErrors.createChangedException(location, etag);
    }
  }

  private <T> Optional<T> requestObject(
      Location location,
      GetObjectRequest.Builder request,
      Set<Integer> expectedStatuses,
      BodyReader<T> reader) {
    request.bucket(location.getBucket()).key(location.getKey());
    return transport.sendCall(
        "GET",
        location,
        0,
        expectedStatuses,
        (client, configuration) -> {
          ResponseInputStream<GetObjectResponse> body =
              client.getObject(request.overrideConfiguration(configuration).build());
          try {
            T result = reader.readBody(body.response(), body);
            body.close();
            return result;
          } catch (IOException | RuntimeException e) {
            // Closing would read the rest of the body.
            body.abort();
            throw e;
          }
        });
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    StorageErrors.checkObjectLocation(location);
    return new SdkUpload(transport, settings, options, location, condition).writeObject(payload);
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    return requestPage(
        prefix,
        ListObjectsV2Request.builder()
            .delimiter(depth == Depth.CHILDREN ? "/" : null)
            .continuationToken(token));
  }

  @Override
  public ListPage listPageAfter(Location prefix, Location startAfter) {
    return requestPage(prefix, ListObjectsV2Request.builder().startAfter(startAfter.getKey()));
  }

  private ListPage requestPage(Location prefix, ListObjectsV2Request.Builder request) {
    String bucket = prefix.getBucket();
    request.bucket(bucket).prefix(formatPrefix(prefix)).encodingType(EncodingType.URL);
    ListObjectsV2Response page =
        transport.sendCall(
            "GET",
            prefix,
            (client, configuration) -> {
              ListObjectsV2Response response =
                  client.listObjectsV2(request.overrideConfiguration(configuration).build());
              // The SDK takes any response with status 200 for a listing, which would drop input.
              if (response.isTruncated() == null && !response.hasContents()) {
                throw new IOException("the response is not a listing");
              }
              return response;
            });
    String nextToken =
        Boolean.TRUE.equals(page.isTruncated())
            ? requireMarker(prefix, "NextContinuationToken", page.nextContinuationToken())
            : null;
    return new ListPage(
        page.contents().stream()
            .map(
                object ->
                    new ObjectInfo(
                        Location.of(bucket, object.key()),
                        object.size(),
                        Objects.requireNonNullElse(object.eTag(), "")))
            .toList(),
        page.commonPrefixes().stream()
            .map(
                child ->
                    Location.of(bucket, child.prefix().substring(0, child.prefix().length() - 1)))
            .toList(),
        nextToken);
  }

  @Override
  public boolean deleteUnchangedObject(Location location, String etag) {
    return transport
        .sendCall(
            "DELETE",
            location,
            0,
            Set.of(404, 412, 501),
            (client, configuration) ->
                client.deleteObject(
                    request ->
                        request
                            .overrideConfiguration(configuration)
                            .bucket(location.getBucket())
                            .key(location.getKey())
                            .ifMatch(etag)))
        .isPresent();
  }

  /** Repeats the keys that S3 refused with a transient error, such as SlowDown. */
  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    List<Location> pending = new ArrayList<>();
    for (Location location : locations) {
      StorageErrors.checkSameBucket(location, locations.get(0));
      if (S3Xml.canEncode(location.getKey())) {
        pending.add(location);
      } else {
        transport.sendCall(
            "DELETE",
            location,
            0,
            Set.of(404),
            (client, configuration) ->
                client.deleteObject(
                    request ->
                        request
                            .overrideConfiguration(configuration)
                            .bucket(location.getBucket())
                            .key(location.getKey())));
      }
    }
    Map<Location, DeleteFailure> failures = new LinkedHashMap<>();
    try {
      RetryPolicy.ofTimeout(settings.retryTimeout())
          .retryOn(ErrorCode.CONFLICT, () -> deletePending(pending, failures));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
    }
    return List.copyOf(failures.values());
  }

  /**
   * Leaves the keys with transient errors in {@code pending}, and throws CONFLICT if there is one.
   */
  private boolean deletePending(List<Location> pending, Map<Location, DeleteFailure> failures) {
    if (pending.isEmpty()) {
      return true;
    }
    Location first = pending.get(0);
    List<ObjectIdentifier> keys =
        pending.stream()
            .map(location -> ObjectIdentifier.builder().key(location.getKey()).build())
            .toList();
    List<S3Error> errors =
        transport.sendCall(
            "DELETE",
            first,
            (client, configuration) ->
                client
                    .deleteObjects(
                        request ->
                            request
                                .overrideConfiguration(configuration)
                                .bucket(first.getBucket())
                                .delete(delete -> delete.objects(keys).quiet(true)))
                    .errors());
    pending.forEach(failures::remove);
    pending.clear();
    for (S3Error error : errors) {
      Location location = Location.of(first.getBucket(), error.key());
      failures.put(location, new DeleteFailure(location, error.code() + ": " + error.message()));
      if (SdkErrorResponse.isTransientCode(String.valueOf(error.code()))) {
        pending.add(location);
      }
    }
    if (!pending.isEmpty()) {
      throw StagewriteException.of(ErrorCode.CONFLICT, "%d keys were not deleted", pending.size());
    }
    return true;
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    List<IncompleteUpload> uploads = new ArrayList<>();
    ListMultipartUploadsRequest.Builder request =
        ListMultipartUploadsRequest.builder()
            .bucket(prefix.getBucket())
            .prefix(formatPrefix(prefix))
            .encodingType(EncodingType.URL);
    while (true) {
      ListMultipartUploadsResponse page =
          transport
              .sendCall(
                  "GET",
                  prefix,
                  0,
                  Set.of(403),
                  (client, configuration) ->
                      client.listMultipartUploads(
                          request.overrideConfiguration(configuration).build()))
              .orElse(null);
      if (page == null) {
        // The credentials that Polaris and Lakekeeper vend lack this permission.
        LoggerFactory.getLogger(SdkObjectStore.class)
            .warn(
                "Incomplete uploads below {} are left to the bucket's lifecycle rule: s3:ListBucketMultipartUploads is denied",
                prefix);
        return uploads;
      }
      page.uploads()
          .forEach(
              upload ->
                  uploads.add(
                      new IncompleteUpload(
                          Location.of(prefix.getBucket(), upload.key()), upload.uploadId())));
      if (!Boolean.TRUE.equals(page.isTruncated())) {
        return uploads;
      }
      request
          .keyMarker(requireMarker(prefix, "NextKeyMarker", page.nextKeyMarker()))
          .uploadIdMarker(page.nextUploadIdMarker());
    }
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    SdkUpload.abortUpload(transport, upload.location(), upload.uploadId());
  }

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {
    if (settings.endpoints().stream().allMatch(S3Settings::isAws)) {
      return Optional.of(Duration.ZERO);
    }
    return transport
        .sendCall(
            "HEAD",
            prefix,
            0,
            Set.of(403, 404),
            (client, configuration) ->
                client
                    .headBucket(
                        request ->
                            request.overrideConfiguration(configuration).bucket(prefix.getBucket()))
                    .sdkHttpResponse()
                    .firstMatchingHeader(S3ObjectStore.STALENESS_HEADER)
                    .map(millis -> Duration.ofMillis(Long.parseLong(millis)))
                    .or(settings::listingStaleness))
        .orElseGet(
            () -> {
              // A listing names the cause, or shows that the key may list only this prefix.
              listPage(prefix, Depth.CHILDREN, null);
              return settings.listingStaleness();
            });
  }

  @Override
  public void close() {
    transport.close();
  }

  private static String formatPrefix(Location prefix) {
    return prefix.getKey().isEmpty() ? "" : prefix.getKey() + "/";
  }

  private static String requireMarker(Location prefix, String name, @Nullable String marker) {
    if (marker == null || marker.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "A truncated listing of %s has no %s", prefix, name);
    }
    return marker;
  }

  private static String requireEtag(@Nullable String etag) {
    if (etag == null) {
      throw StorageErrors.createMissingHeaderException("ETag");
    }
    return etag;
  }
}
