package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.storage.S3Settings.UploadChecksum;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * The client of the bundled store, which routes each request to a healthy node that holds its key.
 */
public final class S3ObjectStore implements ObjectStore, AutoCloseable {
  static final String STALENESS_HEADER = "x-stagewrite-listing-staleness-ms";
  private static final long COPIED_BYTES_PER_TIMEOUT = 32 << 20;
  private static final long DELETE_COST_BYTES = 32 << 10;
  private final S3Settings settings;
  private final S3Transport transport;

  /** Creates a client; it sends no request. */
  public S3ObjectStore(S3Settings settings) {
    this(settings, Clock.systemUTC());
  }

  /** Creates a client whose signatures use {@code clock}, until the store reports another time. */
  public S3ObjectStore(S3Settings settings, Clock clock) {
    this.settings = settings;
    transport = new S3Transport(settings, clock);
  }

  /** Creates a bucket in the store's default region, unless it exists. */
  public void createBucket(String bucket) {
    transport.sendCall(
        S3Call.ofBucket("PUT", Location.of(bucket, "")).expectStatuses(409),
        (response, body) -> true);
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    return requestWholeObject(
        location,
        (response, body) -> {
          long sizeBytes = response.getEntity().getContentLength();
          StorageErrors.checkReadableAtOnce(location, sizeBytes);
          byte[] content = sizeBytes < 0 ? body.readAllBytes() : new byte[(int) sizeBytes];
          if (sizeBytes > 0) {
            readFully(body, content, content.length);
          }
          verifyChecksum(response, content);
          return new StoredObject(content, getHeader(response, "ETag"));
        });
  }

  @Override
  public Optional<BoundedRead> getBoundedObject(Location location, int limitBytes) {
    return requestWholeObject(
        location,
        (response, body) -> {
          BoundedRead read = BoundedRead.readBody(body, limitBytes);
          byte[] content = read.content();
          if (content != null) {
            verifyChecksum(response, content);
          }
          return read;
        });
  }

  private <T> Optional<T> requestWholeObject(Location location, S3Call.ResponseReader<T> reader) {
    if (location.getKey().isEmpty()) {
      return Optional.empty();
    }
    return transport.sendCall(
        S3Call.ofObject("GET", location)
            .setHeader(
                "x-amz-checksum-mode",
                settings.checksum() == UploadChecksum.CRC32C ? "ENABLED" : null)
            .expectStatuses(404),
        reader);
  }

  /** A value that ends in "-N" is the checksum of a multipart object's part checksums. */
  private static void verifyChecksum(HttpResponse response, byte[] content) throws IOException {
    Header checksum = response.getFirstHeader(S3Call.CRC32C_HEADER);
    if (checksum != null
        && !checksum.getValue().contains("-")
        && !checksum.getValue().equals(S3Call.encodeCrc32c(Payload.of(content)))) {
      throw new IOException("The response body does not match its " + checksum);
    }
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    if (location.getKey().isEmpty()) {
      return Optional.empty();
    }
    return sendHead(
        location,
        (response, body) ->
            new ObjectInfo(
                location,
                Long.parseLong(getHeader(response, "Content-Length")),
                getHeader(response, "ETag")));
  }

  @Override
  public Optional<Duration> findObjectAge(Location location) {
    return sendHead(location, (response, body) -> computeAge(name -> getHeader(response, name)));
  }

  private <T> Optional<T> sendHead(Location location, S3Call.ResponseReader<T> reader) {
    return HeadRequest.sendRequest(
        this,
        location,
        () -> {
          S3Call call = S3Call.ofObject("HEAD", location).expectStatuses(404);
          Optional<T> value = transport.sendCall(call, reader);
          return new HeadRequest.Result<>(value, call.hasStoreResponse);
        });
  }

  /** Returns a lower bound of an object's age. Both headers are truncated to whole seconds. */
  static Duration computeAge(UnaryOperator<String> headerOfName) {
    Duration age =
        Duration.between(
                DateUtils.parseStandardDate(headerOfName.apply("Last-Modified")),
                DateUtils.parseStandardDate(headerOfName.apply("Date")))
            .minusSeconds(1);
    return age.isNegative() ? Duration.ZERO : age;
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    if (length == 0) {
      return;
    }
    String range = offset + "-" + (offset + length - 1);
    S3Call call =
        S3Call.ofObject("GET", location)
            .setHeader("if-match", etag)
            .setHeader("range", "bytes=" + range)
            .expectStatuses(404, 412, 416);
    call.readBytes = length;
    boolean isComplete =
        transport
            .sendCall(
                call,
                (response, body) -> {
                  // The headers are checked too, because a store may ignore Range or If-Match.
                  boolean hasRange =
                      response.getCode() == 206
                          ? getHeader(response, "Content-Range").startsWith("bytes " + range + "/")
                          : offset == 0 && response.getEntity().getContentLength() == length;
                  if (!hasRange
                      || (etag != null
                          && !etag.replace("\"", "")
                              .equals(getHeader(response, "ETag").replace("\"", "")))) {
                    return false;
                  }
                  sink.copyStream(body, location, offset, length);
                  return true;
                })
            .orElse(false);
    if (!isComplete) {
      throw StorageErrors.createChangedException(location, etag);
    }
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    if (payload.getSizeBytes() > settings.maximumPutBytes()) {
      return putMultipartObject(location, payload, condition);
    }
    return transport.sendCall(
        S3Call.ofObject("PUT", location)
            .setPayload(payload, settings.checksum())
            .setCondition(condition),
        (response, body) -> getHeader(response, "ETag"));
  }

  /** Leaves this rare case to the SDK, with another node after each failure. */
  private Optional<String> putMultipartObject(
      Location location, Payload payload, WriteCondition condition) {
    List<URI> endpoints = new ArrayList<>(settings.endpoints());
    Collections.rotate(endpoints, PlacementHint.computeKeyHash(location));
    // The store answers a completion only after it has copied the parts.
    Duration timeout =
        settings.stallTimeout().multipliedBy(1 + payload.getSizeBytes() / COPIED_BYTES_PER_TIMEOUT);
    try (SdkObjectStore nodes =
        new SdkObjectStore(settings.withEndpoints(endpoints, timeout), SdkOptions.DEFAULT)) {
      return nodes.putObject(location, payload, condition);
    }
  }

  @Override
  public boolean isBalancedLocation(Location location, long ordinal) {
    return transport
        .findPlacement(location.getBucket())
        .isBalanced(PlacementHint.computeKeyHash(location), ordinal);
  }

  @Override
  public Location selectLocation(
      Location preferred, Supplier<Location> alternatives, long sizeBytes) {
    return transport.selectLocation(preferred, alternatives, sizeBytes);
  }

  @Override
  public boolean hasSeparateNodes(Location first, Location second) {
    return transport
        .findPlacement(first.getBucket())
        .hasSeparateNodes(
            PlacementHint.computeKeyHash(first), PlacementHint.computeKeyHash(second));
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    return requestPage(
        prefix,
        createListingCall(prefix)
            .setParameter("delimiter", depth == Depth.CHILDREN ? "/" : null)
            .setParameter("continuation-token", token));
  }

  @Override
  public ListPage listPageAfter(Location prefix, Location startAfter) {
    return requestPage(
        prefix, createListingCall(prefix).setParameter("start-after", startAfter.getKey()));
  }

  private ListPage requestPage(Location prefix, S3Call call) {
    String bucket = prefix.getBucket();
    XmlElement page = requestDocument(call.setParameter("list-type", "2"), "ListBucketResult");
    String nextToken = isTruncated(page) ? S3Xml.getText(page, "NextContinuationToken") : null;
    if ("".equals(nextToken)) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "A truncated listing of %s has no NextContinuationToken", prefix);
    }
    return new ListPage(
        page.getElementsByName("Contents").stream()
            .map(
                object ->
                    new ObjectInfo(
                        Location.of(bucket, S3Xml.getKey(page, object, "Key")),
                        Long.parseLong(S3Xml.getText(object, "Size")),
                        S3Xml.getText(object, "ETag")))
            .toList(),
        page.getElementsByName("CommonPrefixes").stream()
            .map(child -> S3Xml.getKey(page, child, "Prefix"))
            .map(key -> Location.of(bucket, key.substring(0, key.length() - 1)))
            .toList(),
        nextToken);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    List<Map<String, String>> keys = new ArrayList<>();
    for (Location location : locations) {
      StorageErrors.checkSameBucket(location, locations.get(0));
      if (S3Xml.canEncode(location.getKey())) {
        keys.add(Map.of("Key", location.getKey()));
      } else {
        // XML cannot carry this key.
        transport.sendCall(
            S3Call.ofObject("DELETE", location).expectStatuses(404), (response, body) -> true);
      }
    }
    if (keys.isEmpty()) {
      return List.of();
    }
    Location first = locations.get(0);
    S3Call call =
        S3Call.ofBucket("POST", first)
            .setParameter("delete", "")
            .setDocument(S3Xml.formatDocument("Delete", "Object", keys));
    call.writtenBytes = keys.size() * DELETE_COST_BYTES;
    return requestDocument(call, "DeleteResult").getElementsByName("Error").stream()
        .map(
            error ->
                new DeleteFailure(
                    Location.of(first.getBucket(), S3Xml.getText(error, "Key")),
                    S3Xml.getText(error, "Code") + ": " + S3Xml.getText(error, "Message")))
        .toList();
  }

  @Override
  public boolean deleteUnchangedObject(Location location, String etag) {
    S3Call call =
        S3Call.ofObject("DELETE", location)
            .setHeader("if-match", etag)
            .expectStatuses(404, 412, 501);
    return transport.sendCall(call, (response, body) -> true).isPresent();
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    List<IncompleteUpload> uploads = new ArrayList<>();
    S3Call call = createListingCall(prefix).setParameter("uploads", "");
    XmlElement page;
    do {
      page = requestDocument(call, "ListMultipartUploadsResult");
      for (XmlElement upload : page.getElementsByName("Upload")) {
        uploads.add(
            new IncompleteUpload(
                Location.of(prefix.getBucket(), S3Xml.getKey(page, upload, "Key")),
                S3Xml.getText(upload, "UploadId")));
      }
      if (isTruncated(page) && S3Xml.getText(page, "NextKeyMarker").isEmpty()) {
        throw StagewriteException.of(
            ErrorCode.FAILURE,
            "A truncated listing of the uploads below %s has no NextKeyMarker",
            prefix);
      }
      call.setParameter("key-marker", S3Xml.getKey(page, page, "NextKeyMarker"))
          .setParameter("upload-id-marker", S3Xml.getText(page, "NextUploadIdMarker"));
    } while (isTruncated(page));
    return uploads;
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    transport.sendCall(
        S3Call.ofObject("DELETE", upload.location())
            .setParameter("uploadId", upload.uploadId())
            .expectStatuses(404),
        (response, body) -> true);
  }

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {

    return transport
        .sendCall(
            S3Call.ofBucket("HEAD", prefix).expectStatuses(403, 404),
            (response, body) ->
                response.containsHeader(STALENESS_HEADER)
                    ? Optional.of(
                        Duration.ofMillis(Long.parseLong(getHeader(response, STALENESS_HEADER))))
                    : settings.listingStaleness())
        .orElseGet(
            () -> {
              // A HEAD response has no error code. A listing names the cause, or shows that the key
              // may list only this prefix.
              listPage(prefix, Depth.CHILDREN, null);
              return settings.listingStaleness();
            });
  }

  /** Closes the idle and active connections. */
  @Override
  public void close() {
    transport.close();
  }

  private static S3Call createListingCall(Location prefix) {
    return S3Call.ofBucket("GET", prefix)
        .setParameter("prefix", prefix.getKey().isEmpty() ? "" : prefix.getKey() + "/")
        .setParameter("encoding-type", "url");
  }

  private static boolean isTruncated(XmlElement page) {
    return Boolean.parseBoolean(S3Xml.getText(page, "IsTruncated"));
  }

  private XmlElement requestDocument(S3Call call, String rootName) {
    return transport
        .sendCall(call, (response, body) -> S3Xml.parseResult(body, rootName))
        .orElseThrow();
  }

  private static void readFully(InputStream body, byte[] buffer, int length) throws IOException {
    if (body.readNBytes(buffer, 0, length) < length) {
      throw new EOFException("The response body is truncated");
    }
  }

  private static String getHeader(HttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    if (header == null) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The endpoint is not an S3 service: its response has no %s header",
          name);
    }
    return header.getValue();
  }
}
