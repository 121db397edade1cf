package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** PutObject, DeleteObject and DeleteObjects. */
final class ObjectWriter {
  /** Keeps the group busy, and ends a write before its client would repeat it. */
  static final long ADMISSION_BACKLOG_MILLIS = 1500;

  /** Higher, because a refusal at this point wastes the transfer of the body. */
  private static final long COMMIT_BACKLOG_MILLIS = 3000;

  private static final String METADATA_PREFIX = "x-amz-meta-";
  private static final Set<String> STORED_HEADERS =
      Set.of(
          "content-type",
          "content-encoding",
          "content-language",
          "content-disposition",
          "cache-control",
          "expires");
  private final KeyValueStore store;
  private final Buckets buckets;
  private final FaultInjector faults;

  ObjectWriter(KeyValueStore store, Buckets buckets, FaultInjector faults) {
    this.store = store;
    this.buckets = buckets;
    this.faults = faults;
  }

  Future<Response> putObject(S3Request request, RequestBody body) {
    return writeValue(
            request,
            body,
            request.getObjectKey(),
            readStoredHeaders(request),
            Conditions.parseWriteCondition(request))
        .compose(
            response ->
                buckets
                    .confirmWrite(request, request.getResponse().headers().get("ETag"))
                    .map(response));
  }

  /** Stores a verified body under {@code storeKey}, and sets the response's ETag and checksums. */
  Future<Response> writeValue(
      S3Request request,
      RequestBody body,
      String storeKey,
      Map<String, String> headers,
      Condition condition) {
    ValueWriter writer =
        store.startWrite(
            storeKey, body.getSizeBytes(), WriteHints.parseHeaders(request.getHeaders()));
    return body.writeTo(writer)
        // The bucket can be deleted while a long body arrives.
        .compose(verified -> buckets.requireBucket(request.getBucket()).map(verified))
        // In a burst, all requests are admitted before the first body has arrived.
        .map(
            verified -> {
              requireCapacity(request, storeKey, COMMIT_BACKLOG_MILLIS);
              return verified;
            })
        .onFailure(unused -> writer.discardValue())
        .compose(
            verified -> {
              Map<String, String> attributes = new HashMap<>(headers);
              attributes.putAll(verified.checksums());
              request.getResponse().closeHandler(unused -> writer.discardValue());
              return writer
                  .commitValue(verified.etag(), attributes, condition)
                  .map(
                      outcome -> {
                        Conditions.requireWritten(outcome);
                        request
                            .getResponse()
                            .putHeader("ETag", verified.etag())
                            .headers()
                            .addAll(verified.checksums());
                        return Response.ofStatus(200);
                      });
            });
  }

  /** Refuses a value that would pass through a congested log. Control writes do not wait there. */
  void requireCapacity(S3Request request, String storeKey, long limitMillis) {
    if (RequestBody.readSize(request) <= BodyId.INLINE_LIMIT_BYTES
        && !ClientLimits.isControlWrite(request.getHttp())) {
      store.requireWriteCapacity(storeKey, limitMillis);
    }
  }

  /** Returns the headers that a read of the object returns again. */
  static Map<String, String> readStoredHeaders(S3Request request) {
    Map<String, String> headers = new HashMap<>();
    int metadataBytes = 0;
    for (Map.Entry<String, String> header : request.getHeaders()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (name.startsWith(METADATA_PREFIX)) {
        metadataBytes += name.length() - METADATA_PREFIX.length() + header.getValue().length();
      } else if (!STORED_HEADERS.contains(name)) {
        continue;
      }
      headers.merge(name, header.getValue(), (first, second) -> first + "," + second);
    }
    if (metadataBytes > Limits.USER_METADATA_BYTES) {
      throw S3Error.METADATA_TOO_LARGE.createException(
          "The user metadata has "
              + metadataBytes
              + " bytes; the limit is "
              + Limits.USER_METADATA_BYTES);
    }
    headers.computeIfPresent(
        "content-encoding",
        (name, codings) ->
            Stream.of(codings.split(","))
                .map(String::strip)
                .filter(coding -> !coding.equals("aws-chunked"))
                .reduce((first, second) -> first + "," + second)
                .orElse(null));
    headers.remove("content-type", "application/octet-stream");
    return headers;
  }

  Future<Response> deleteObject(S3Request request) {
    String etag = Conditions.parseWriteCondition(request).requiredEtag();
    Future<Void> deletion =
        etag == null
            ? faults.deleteKeys(List.of(request.getObjectKey()))
            : store
                .deleteVersion(request.getObjectKey(), etag)
                .map(
                    outcome -> {
                      Conditions.requireWritten(outcome);
                      return null;
                    });
    return deletion.map(unused -> Response.ofStatus(204));
  }

  Future<Response> deleteObjects(S3Request request, Buffer content) {
    XmlDocument document = XmlDocument.parse(content, "Delete", "Object", Limits.DELETE_COUNT);
    boolean isQuiet = Boolean.parseBoolean(document.fields().get("Quiet"));
    XmlWriter xml = new XmlWriter("DeleteResult");
    List<String> storeKeys = new ArrayList<>();
    for (Map<String, String> item : document.items()) {
      String key = XmlDocument.getRequiredField(item, "Key");
      S3Request.validateKey(key);
      if (item.size() > 1) {
        throw createConditionalDeleteException();
      }
      if (faults.drawDeleteFailure()) {
        xml.startElement("Error")
            .addElement("Key", key)
            .addElement("Code", "InternalError")
            .addElement("Message", "Injected fault")
            .endElement();
        continue;
      }
      storeKeys.add(Keys.formatObjectKey(request.getBucket(), key));
      if (!isQuiet) {
        xml.startElement("Deleted").addElement("Key", key).endElement();
      }
    }
    return faults.deleteKeys(storeKeys).map(unused -> Response.of(xml));
  }

  private static StoreException createConditionalDeleteException() {
    return S3Error.NOT_IMPLEMENTED.createException(
        "DeleteObjects with a condition or a version is not implemented");
  }
}
