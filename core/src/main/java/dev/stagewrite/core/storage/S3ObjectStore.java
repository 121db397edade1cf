package dev.stagewrite.core.storage;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.EOFException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The S3 API through the AWS SDK. Each call is one attempt; {@link RetryingObjectStore} resends.
 */
public final class S3ObjectStore implements ObjectStore {
  private static final String STALENESS_HEADER = "x-stagewrite-listing-staleness-ms";
  private static final Duration UNKNOWN_STORE_STALENESS = Duration.ofSeconds(10);
  private static final int READ_BUFFER_BYTES = 256 * 1024;
  private final S3Settings settings;
  private final S3Client client;

  /** Creates a client; it sends no request. */
  public S3ObjectStore(S3Settings settings) {
    this.settings = settings;
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(settings.region()))
            .credentialsProvider(settings.credentials())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                Apache5HttpClient.builder().maxConnections(512).expectContinueEnabled(false))
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));
    if (!settings.endpoints().isEmpty()) {
      builder.endpointOverride(settings.endpoints().get(0)).forcePathStyle(true);
    }
    this.client = builder.build();
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    return send(
        "GET",
        location,
        Set.of(404),
        () -> {
          ResponseBytes<GetObjectResponse> response =
              client.getObjectAsBytes(
                  request -> request.bucket(location.getBucket()).key(location.getKey()));
          return new StoredObject(response.asByteArrayUnsafe(), response.response().eTag());
        });
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    if (location.getKey().isEmpty()) {
      return Optional.empty();
    }
    return send(
        "HEAD",
        location,
        Set.of(404),
        () -> {
          HeadObjectResponse response =
              client.headObject(
                  request -> request.bucket(location.getBucket()).key(location.getKey()));
          return new ObjectInfo(location, response.contentLength(), response.eTag());
        });
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    if (length == 0) {
      return;
    }
    boolean isComplete =
        send(
                "GET",
                location,
                Set.of(404, 412, 416),
                () ->
                    client.getObject(
                        request ->
                            request
                                .bucket(location.getBucket())
                                .key(location.getKey())
                                .ifMatch(etag)
                                .range("bytes=" + offset + "-" + (offset + length - 1)),
                        (response, stream) -> {
                          if (response.contentLength() != length) {
                            return false;
                          }
                          byte[] buffer = new byte[(int) Math.min(length, READ_BUFFER_BYTES)];
                          for (long position = offset; position < offset + length; ) {
                            int count = stream.readNBytes(buffer, 0, buffer.length);
                            if (count == 0) {
                              throw new EOFException("The response ended at position " + position);
                            }
                            sink.write(position, ByteBuffer.wrap(buffer, 0, count));
                            position += count;
                          }
                          return true;
                        }))
            .orElse(false);
    if (!isComplete) {
      throw StorageErrors.createChangedException(location, etag);
    }
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(location.getBucket())
            .key(location.getKey())
            .checksumCRC32C(
                Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(4).putInt(payload.getCrc32c()).array()));
    if (condition instanceof WriteCondition.IfMatch match) {
      request.ifMatch(match.etag());
    } else if (condition instanceof WriteCondition.IfAbsent) {
      request.ifNoneMatch("*");
    }
    RequestBody body =
        RequestBody.fromContentProvider(
            payload::openStream, payload.getSizeBytes(), "application/octet-stream");
    return send(
        "PUT", location, Set.of(404, 412), () -> client.putObject(request.build(), body).eTag());
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    String bucket = prefix.getBucket();
    ListObjectsV2Response response =
        send(
            "LIST",
            prefix,
            () ->
                client.listObjectsV2(
                    request ->
                        request
                            .bucket(bucket)
                            .prefix(getKeyPrefix(prefix))
                            .delimiter(depth == Depth.CHILDREN ? "/" : null)
                            .encodingType(EncodingType.URL)
                            .continuationToken(token)));
    return new ListPage(
        response.contents().stream()
            .map(
                object ->
                    new ObjectInfo(Location.of(bucket, object.key()), object.size(), object.eTag()))
            .toList(),
        response.commonPrefixes().stream()
            .map(
                child ->
                    Location.of(bucket, child.prefix().substring(0, child.prefix().length() - 1)))
            .toList(),
        response.isTruncated() ? requireNonNull(response.nextContinuationToken()) : null);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    if (locations.isEmpty()) {
      return List.of();
    }
    String bucket = locations.get(0).getBucket();
    List<ObjectIdentifier> keys =
        locations.stream()
            .map(location -> ObjectIdentifier.builder().key(location.getKey()).build())
            .toList();
    return send(
            "DELETE",
            locations.get(0),
            () ->
                client.deleteObjects(
                    request ->
                        request.bucket(bucket).delete(delete -> delete.objects(keys).quiet(true))))
        .errors()
        .stream()
        .map(
            error ->
                new DeleteFailure(
                    Location.of(bucket, error.key()), error.code() + ": " + error.message()))
        .toList();
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    return send(
        "LIST uploads",
        prefix,
        () ->
            client
                .listMultipartUploadsPaginator(
                    request -> request.bucket(prefix.getBucket()).prefix(getKeyPrefix(prefix)))
                .uploads()
                .stream()
                .map(
                    upload ->
                        new IncompleteUpload(
                            Location.of(prefix.getBucket(), upload.key()), upload.uploadId()))
                .toList());
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    Location location = upload.location();
    send(
        "DELETE upload",
        location,
        Set.of(404),
        () ->
            client.abortMultipartUpload(
                request ->
                    request
                        .bucket(location.getBucket())
                        .key(location.getKey())
                        .uploadId(upload.uploadId())));
  }

  @Override
  public Duration getListingStaleness(Location prefix) {
    if (settings.endpoints().isEmpty()) {
      return Duration.ZERO;
    }
    return send(
            "HEAD", prefix, () -> client.headBucket(request -> request.bucket(prefix.getBucket())))
        .sdkHttpResponse()
        .firstMatchingHeader(STALENESS_HEADER)
        .map(text -> Duration.ofMillis(Long.parseLong(text)))
        .orElse(UNKNOWN_STORE_STALENESS);
  }

  private static String getKeyPrefix(Location prefix) {
    return prefix.getKey().isEmpty() ? "" : prefix.getKey() + "/";
  }

  private static <T> T send(String method, Location location, Supplier<T> request) {
    return send(method, location, Set.of(), request).orElseThrow();
  }

  /** Sends one request; returns empty for a status in {@code expectedStatuses}. */
  private static <T> Optional<T> send(
      String method, Location location, Set<Integer> expectedStatuses, Supplier<T> request) {
    try {
      return Optional.of(request.get());
    } catch (S3Exception e) {
      int status = e.statusCode();
      String errorCode =
          e.awsErrorDetails() == null ? "" : String.valueOf(e.awsErrorDetails().errorCode());
      if (errorCode.equals("NoSuchBucket")) {
        throw StagewriteException.ofInvalidInput(
            "Bucket '%s' does not exist", location.getBucket());
      }
      if (expectedStatuses.contains(status)) {
        return Optional.empty();
      }
      boolean isRetryable =
          status == 409
              || status == 429
              || (status >= 500 && status != 501 && status != 507)
              || errorCode.equals("RequestTimeout");
      throw new StagewriteException(
          isRetryable ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.FAILURE,
          method + " " + location + " failed: " + e.getMessage(),
          e);
    } catch (SdkClientException | UncheckedIOException e) {
      throw new StagewriteException(
          ErrorCode.STORE_UNAVAILABLE, method + " " + location + " failed: " + e.getMessage(), e);
    }
  }
}
