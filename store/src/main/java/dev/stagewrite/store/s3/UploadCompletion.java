package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One CompleteMultipartUpload, which copies the parts into one value. */
final class UploadCompletion {
  private final KeyValueStore store;
  private final Uploads uploads;
  private final S3Request request;
  private final String uploadId;
  private final Condition condition;
  private final Map<String, String> etagsByPartKey = new LinkedHashMap<>();
  private final String etag;

  UploadCompletion(KeyValueStore store, Uploads uploads, S3Request request, Buffer content) {
    this.store = store;
    this.uploads = uploads;
    this.request = request;
    uploadId = Uploads.getUploadId(request);
    condition = Conditions.parseWriteCondition(request);
    int previousNumber = 0;
    for (Map<String, String> item :
        XmlDocument.parse(content, "CompleteMultipartUpload", "Part", Limits.PART_COUNT).items()) {
      int partNumber =
          Uploads.parsePartNumber(XmlDocument.getRequiredField(item, "PartNumber").strip());
      if (partNumber <= previousNumber) {
        throw S3Error.INVALID_PART_ORDER.createException(
            "Part " + partNumber + " follows part " + previousNumber);
      }
      etagsByPartKey.put(
          Keys.formatPartKey(uploadId, partNumber),
          Conditions.quoteEtag(XmlDocument.getRequiredField(item, "ETag").strip()));
      previousNumber = partNumber;
    }
    // The ETag is a function of the upload and its parts, so a repeated request recognizes its
    // result.
    etag =
        "\""
            + HexFormat.of()
                .formatHex(
                    Digest.createMessageDigest("SHA-256")
                        .digest(etagsByPartKey.toString().getBytes(UTF_8)),
                    0,
                    16)
            + "-"
            + etagsByPartKey.size()
            + "\"";
  }

  Future<Response> completeUpload() {
    return uploads
        .findUpload(request)
        .compose(
            upload ->
                upload.isPresent()
                    ? assembleObject(upload.get())
                    : Future.failedFuture(Uploads.createMissingUploadException()))
        .recover(
            cause ->
                store
                    .getEntry(request.getObjectKey())
                    .compose(
                        object ->
                            object.isPresent() && object.get().etag().equals(etag)
                                ? Future.succeededFuture()
                                : Future.failedFuture(cause)))
        .map(
            unused ->
                Response.of(
                    new XmlWriter("CompleteMultipartUploadResult")
                        .addElement("Bucket", request.getBucket())
                        .addElement("Key", request.getKey())
                        .addElement("ETag", etag)));
  }

  private Future<Void> assembleObject(Entry upload) {
    return Future.all(
            etagsByPartKey.entrySet().stream()
                .map(part -> readPart(part.getKey(), part.getValue()))
                .toList())
        .compose(
            results -> {
              List<Entry> parts = results.list();
              List<Digest> checksums = new ArrayList<>();
              List<String> checksumHeaders = listObjectChecksums();
              checksumHeaders.forEach(header -> checksums.add(Digest.ofHeader(header)));
              ValueWriter writer = store.startWrite(request.getObjectKey(), validateSizes(parts));
              PartStream stream =
                  new PartStream(
                      data -> {
                        checksums.forEach(checksum -> checksum.addData(data));
                        return writer.appendData(data);
                      });
              return stream
                  .copyParts(store, parts)
                  .map(
                      unused -> {
                        Map<String, String> attributes = new HashMap<>(upload.attributes());
                        for (int index = 0; index < checksums.size(); index++) {
                          String header = checksumHeaders.get(index);
                          attributes.put(
                              header,
                              RequestBody.verifyDigest(
                                  header,
                                  checksums.get(index).finishDigest(),
                                  request.getHeader(header)));
                        }
                        return attributes;
                      })
                  .onFailure(unused -> writer.discardValue())
                  .compose(attributes -> writer.commitValue(etag, attributes, condition));
            })
        .compose(
            outcome -> {
              Conditions.requireWritten(outcome);
              return uploads.deleteUpload(upload, uploadId);
            });
  }

  /**
   * Returns the headers that state a checksum of the whole object, as opposed to one of part
   * checksums.
   */
  private List<String> listObjectChecksums() {
    return Digest.CHECKSUM_HEADERS.stream()
        .filter(
            header ->
                request.getHeader(header) != null
                    && (header.endsWith("crc64nvme")
                        || "FULL_OBJECT".equals(request.getHeader("x-amz-checksum-type"))))
        .toList();
  }

  private Future<Entry> readPart(String partKey, String partEtag) {
    return store
        .getEntry(partKey)
        .map(
            found ->
                found
                    .filter(part -> part.etag().equals(partEtag))
                    .orElseThrow(
                        () ->
                            S3Error.INVALID_PART.createException(
                                "No part with the given number has ETag " + partEtag)));
  }

  private static long validateSizes(List<Entry> parts) {
    if (parts.subList(0, parts.size() - 1).stream()
        .anyMatch(part -> part.sizeBytes() < Limits.MINIMUM_PART_BYTES)) {
      throw S3Error.ENTITY_TOO_SMALL.createException(
          "Every part but the last must have at least " + Limits.MINIMUM_PART_BYTES + " bytes");
    }
    long sizeBytes = parts.stream().mapToLong(Entry::sizeBytes).sum();
    if (sizeBytes > Limits.MULTIPART_OBJECT_BYTES) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "The parts have " + sizeBytes + " bytes; the limit is " + Limits.MULTIPART_OBJECT_BYTES);
    }
    return sizeBytes;
  }
}
