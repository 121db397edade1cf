package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/** Starts, lists, aborts and expires multipart uploads, and receives their parts. */
final class Uploads {
  private static final Pattern UPLOAD_ID = Pattern.compile("[0-9a-f-]{1,64}");
  private final KeyValueStore store;

  Uploads(KeyValueStore store) {
    this.store = store;
  }

  Future<Response> createUpload(S3Request request) {
    // The time comes first, so that the uploads of one key are listed in the order of their
    // creation.
    String uploadId =
        HexFormat.of().toHexDigits(System.currentTimeMillis()) + "-" + UUID.randomUUID();
    Map<String, String> headers = ObjectWriter.readStoredHeaders(request);
    return store
        .startWrite(Keys.formatUploadKey(request.getBucket(), request.getKey(), uploadId), 0)
        .commitValue(Conditions.generateEtag(1), headers, Condition.NONE)
        .map(
            unused ->
                Response.of(
                    new XmlWriter("InitiateMultipartUploadResult")
                        .addElement("Bucket", request.getBucket())
                        .addElement("Key", request.getKey())
                        .addElement("UploadId", uploadId)));
  }

  Future<Response> uploadPart(S3Request request, RequestBody body, ObjectWriter writer) {
    String partKey =
        Keys.formatPartKey(
            getUploadId(request), parsePartNumber(request.getParameter("partNumber")));
    return requireUpload(request)
        .compose(unused -> writer.writeValue(request, body, partKey, Map.of(), Condition.NONE))
        // An abort that ran meanwhile did not see this part.
        .compose(
            response ->
                findUpload(request)
                    .compose(
                        upload ->
                            upload.isPresent()
                                ? Future.succeededFuture(response)
                                : store
                                    .deleteKeys(List.of(partKey))
                                    .compose(
                                        unused ->
                                            Future.failedFuture(createMissingUploadException()))));
  }

  Future<Response> abortUpload(S3Request request) {
    return requireUpload(request)
        .compose(upload -> deleteUpload(upload, getUploadId(request)))
        .map(unused -> Response.ofStatus(204));
  }

  /** Deletes the upload first, so that a part that is still arriving removes itself. */
  Future<Void> deleteUpload(Entry upload, String uploadId) {
    return store
        .deleteKeys(List.of(upload.key()))
        .compose(
            unused -> store.listEntries(Keys.formatPartPrefix(uploadId), "", Limits.PART_COUNT))
        .compose(parts -> store.deleteKeys(parts.stream().map(Entry::key).toList()));
  }

  /** Deletes the uploads, and then the parts, that are older than {@link Limits#UPLOAD_AGE}. */
  Future<Void> expireUploads(long nowMillis) {
    long cutoffMillis = nowMillis - Limits.UPLOAD_AGE.toMillis();
    return expireEntries(Keys.UPLOAD_PREFIX, "", cutoffMillis)
        .compose(unused -> expireEntries(Keys.PART_PREFIX, "", cutoffMillis));
  }

  private Future<Void> expireEntries(String prefix, String startAfter, long cutoffMillis) {
    return store
        .listEntries(prefix, startAfter, Limits.PAGE_SIZE)
        .compose(
            entries ->
                entries.isEmpty()
                    ? Future.succeededFuture()
                    : store
                        .deleteKeys(
                            entries.stream()
                                .filter(entry -> entry.modifiedAtMillis() < cutoffMillis)
                                .map(Entry::key)
                                .toList())
                        .compose(
                            unused ->
                                expireEntries(
                                    prefix, entries.get(entries.size() - 1).key(), cutoffMillis)));
  }

  Future<Response> listParts(S3Request request) {
    String uploadId = getUploadId(request);
    int pageSize = request.getPageSize("max-parts");
    int marker = (int) Math.min(Limits.PART_COUNT, request.getNumber("part-number-marker", 0));
    String prefix = Keys.formatPartPrefix(uploadId);
    return requireUpload(request)
        .compose(
            unused -> store.listEntries(prefix, Keys.formatPartKey(uploadId, marker), pageSize + 1))
        .map(
            parts -> {
              XmlWriter xml =
                  new XmlWriter("ListPartsResult")
                      .addElement("Bucket", request.getBucket())
                      .addElement("Key", request.getKey())
                      .addElement("UploadId", uploadId)
                      .addElement("PartNumberMarker", marker)
                      .addElement("MaxParts", pageSize)
                      .addElement("IsTruncated", parts.size() > pageSize);
              int partNumber = marker;
              for (Entry part : parts.subList(0, Math.min(pageSize, parts.size()))) {
                partNumber = Integer.parseInt(part.key().substring(prefix.length()));
                xml.startElement("Part")
                    .addElement("PartNumber", partNumber)
                    .addTimestamp("LastModified", part.modifiedAtMillis())
                    .addElement("ETag", part.etag())
                    .addElement("Size", part.sizeBytes())
                    .endElement();
              }
              return Response.of(xml.addElement("NextPartNumberMarker", partNumber));
            });
  }

  Future<Response> listUploads(S3Request request) {
    if (!request.getParameter("delimiter").isEmpty()) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "A listing of uploads with a delimiter is not implemented");
    }
    String bucket = request.getBucket();
    String keyMarker = request.getParameter("key-marker");
    String idMarker = request.getParameter("upload-id-marker");
    // Without an id marker, all uploads of the marked key are skipped: '~' sorts after every id.
    String startAfter =
        keyMarker.isEmpty()
            ? ""
            : Keys.formatUploadKey(bucket, keyMarker, idMarker.isEmpty() ? "~" : idMarker);
    int pageSize = Math.max(1, request.getPageSize("max-uploads"));
    return store
        .listEntries(
            Keys.formatUploadPrefix(bucket, request.getParameter("prefix")),
            startAfter,
            pageSize + 1)
        .map(
            uploads -> {
              XmlWriter xml =
                  new XmlWriter("ListMultipartUploadsResult")
                      .addElement("Bucket", bucket)
                      .addElement("Prefix", request.encodeListedKey(request.getParameter("prefix")))
                      .addOptionalElement("EncodingType", request.getParameter("encoding-type"))
                      .addElement("MaxUploads", pageSize)
                      .addElement("IsTruncated", uploads.size() > pageSize);
              String key = "";
              String uploadId = "";
              for (Entry upload : uploads.subList(0, Math.min(pageSize, uploads.size()))) {
                int separatorIndex = upload.key().lastIndexOf(Keys.UPLOAD_SEPARATOR);
                key =
                    request.encodeListedKey(
                        upload
                            .key()
                            .substring(
                                Keys.formatUploadPrefix(bucket, "").length(), separatorIndex));
                uploadId = upload.key().substring(separatorIndex + 1);
                xml.startElement("Upload")
                    .addElement("Key", key)
                    .addElement("UploadId", uploadId)
                    .addTimestamp("Initiated", upload.modifiedAtMillis())
                    .endElement();
              }
              return Response.of(
                  xml.addOptionalElement("NextKeyMarker", key)
                      .addOptionalElement("NextUploadIdMarker", uploadId));
            });
  }

  Future<Optional<Entry>> findUpload(S3Request request) {
    return store.getEntry(
        Keys.formatUploadKey(request.getBucket(), request.getKey(), getUploadId(request)));
  }

  private Future<Entry> requireUpload(S3Request request) {
    return findUpload(request)
        .map(upload -> upload.orElseThrow(Uploads::createMissingUploadException));
  }

  static String getUploadId(S3Request request) {
    String uploadId = request.getParameter("uploadId");
    if (!UPLOAD_ID.matcher(uploadId).matches()) {
      throw createMissingUploadException();
    }
    return uploadId;
  }

  static int parsePartNumber(String text) {
    long partNumber = S3Request.parseNumber("partNumber", text);
    if (partNumber < 1 || partNumber > Limits.PART_COUNT) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "partNumber must be from 1 to " + Limits.PART_COUNT + ", but is " + partNumber);
    }
    return (int) partNumber;
  }

  static StoreException createMissingUploadException() {
    return S3Error.NO_SUCH_UPLOAD.createException(
        "The upload does not exist; it may have been completed or aborted");
  }
}
