package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.Listing;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Builds one page of ListObjectsV2 or ListObjects. */
final class ObjectListing {

  // Keeps a token non-empty even before the first key.
  private static final String TOKEN_VERSION = "1";
  // Entries that injected staleness hides do not fill a page.
  private static final int MINIMUM_SCAN_SIZE = 128;
  private final S3Request request;
  private final FaultInjector faults;
  private final String bucketPrefix;
  private final String prefix;
  private final String delimiter;
  private final boolean isVersion2;
  private final int requestedSize;
  private final int pageSize;
  private final List<Entry> objects = new ArrayList<>();
  private final List<String> childPrefixes = new ArrayList<>();

  /** The last key or child prefix that this page or an earlier one holds. */
  private String marker;

  ObjectListing(S3Request request, FaultInjector faults) {
    this.request = request;
    this.faults = faults;
    bucketPrefix = Keys.formatObjectKey(request.getBucket(), "");
    prefix = request.getParameter("prefix");
    delimiter = request.getParameter("delimiter");
    isVersion2 = request.getParameter("list-type").equals("2");
    requestedSize = request.getPageSize("max-keys");
    // ListObjects has no token, so its client could not continue after an empty page.
    pageSize = isVersion2 ? faults.drawPageSize(requestedSize) : requestedSize;
    String token = request.getParameter("continuation-token");
    marker =
        token.isEmpty()
            ? request.getParameter(isVersion2 ? "start-after" : "marker")
            : decodeToken(token);
  }

  Future<Response> listPage() {
    return (requestedSize == 0
            ? Future.succeededFuture(false)
            : scanAfter(bucketPrefix + marker, true))
        .map(this::formatPage);
  }

  /** Fills the page from the keys after {@code position}; returns whether further keys follow. */
  private Future<Boolean> scanAfter(String position, boolean skipsChildren) {
    Listing listing =
        new Listing(
            bucketPrefix + prefix,
            position,
            Math.max(pageSize + 2, MINIMUM_SCAN_SIZE),
            delimiter.isEmpty() ? null : delimiter);
    return faults
        .listEntries(skipsChildren ? listing : listing.withoutDelimiter())
        .compose(
            entries -> {
              String next = position;
              for (Entry entry : entries) {
                Optional<String> childPrefix = listing.findChildPrefix(entry.key());
                String name = childPrefix.orElse(entry.key()).substring(bucketPrefix.length());
                next = listing.getPositionAfter(entry.key());
                if (name.equals(marker)) {
                  continue;
                }
                if (faults.isHidden(entry)) {
                  next = entry.key();
                  if (skipsChildren && childPrefix.isPresent()) {
                    // A skipped entry of this child prefix may be visible.
                    return scanAfter(next, false);
                  }
                  continue;
                }
                if (objects.size() + childPrefixes.size() == pageSize) {
                  return Future.succeededFuture(true);
                }
                if (childPrefix.isEmpty()) {
                  objects.add(entry);
                } else {
                  childPrefixes.add(name);
                }
                marker = name;
              }
              return entries.size() < listing.limit()
                  ? Future.succeededFuture(false)
                  : scanAfter(next, true);
            });
  }

  private Response formatPage(boolean isTruncated) {
    XmlWriter xml =
        new XmlWriter("ListBucketResult")
            .addElement("Name", request.getBucket())
            .addElement("Prefix", request.encodeListedKey(prefix))
            .addOptionalElement("Delimiter", request.encodeListedKey(delimiter))
            .addElement("MaxKeys", requestedSize)
            .addOptionalElement("EncodingType", request.getParameter("encoding-type"))
            .addElement("IsTruncated", isTruncated);
    if (isVersion2) {
      xml.addElement("KeyCount", objects.size() + childPrefixes.size())
          .addOptionalElement(
              "StartAfter", request.encodeListedKey(request.getParameter("start-after")))
          .addOptionalElement("ContinuationToken", request.getParameter("continuation-token"))
          .addOptionalElement("NextContinuationToken", isTruncated ? encodeToken() : "");
    } else {
      xml.addElement("Marker", request.encodeListedKey(request.getParameter("marker")))
          .addOptionalElement("NextMarker", isTruncated ? request.encodeListedKey(marker) : "");
    }
    for (Entry entry : objects) {
      xml.startElement("Contents")
          .addElement("Key", request.encodeListedKey(entry.key().substring(bucketPrefix.length())))
          .addTimestamp("LastModified", entry.modifiedAtMillis())
          .addElement("ETag", entry.etag())
          .addElement("Size", entry.sizeBytes())
          .addElement("StorageClass", "STANDARD")
          .endElement();
    }
    childPrefixes.forEach(
        name ->
            xml.startElement("CommonPrefixes")
                .addElement("Prefix", request.encodeListedKey(name))
                .endElement());
    return Response.of(xml);
  }

  /** The token of an empty page has a unique suffix, because boto3 refuses a repeated token. */
  private String encodeToken() {
    return TOKEN_VERSION
        + Base64.getUrlEncoder().withoutPadding().encodeToString(marker.getBytes(UTF_8))
        + (objects.isEmpty() && childPrefixes.isEmpty() ? "." + UUID.randomUUID() : "");
  }

  private static String decodeToken(String token) {
    try {
      if (!token.startsWith(TOKEN_VERSION)) {
        throw new IllegalArgumentException("unknown token version");
      }
      return new String(
          Base64.getUrlDecoder().decode(token.split("\\.", 2)[0].substring(TOKEN_VERSION.length())),
          UTF_8);
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The continuation-token is invalid: " + e.getMessage());
    }
  }
}
