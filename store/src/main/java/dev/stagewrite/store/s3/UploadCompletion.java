package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Arrays;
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
  private final CompletionChecksums checksums;
  private final String etag;

  UploadCompletion(KeyValueStore store, Uploads uploads, S3Request request, Buffer content) {
    this.store = store;
    this.uploads = uploads;
    this.request = request;
    uploadId = Uploads.getUploadId(request);
    condition = Conditions.parseWriteCondition(request);
    checksums = new CompletionChecksums(request);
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
      checksums.addPart(Keys.formatPartKey(uploadId, partNumber), item);
      previousNumber = partNumber;
    }
    // The ETag is a function of the upload, its parts and the stated checksums, so a repeated
    // request recognizes its result.
    etag = computeEtag(checksums.formatValues());
  }

  private String computeEtag(String checksumText) {
    return "\""
        + HexFormat.of()
            .formatHex(
                Digest.createMessageDigest("SHA-256")
                    .digest((etagsByPartKey + checksumText).getBytes(UTF_8)),
                0,
                16)
        + "-"
        + etagsByPartKey.size()
        + "\"";
  }

  /** The ETags of releases 0.1.0 and 0.2.0 do not cover the stated checksums. */
  private boolean isResult(Entry object) {
    return object.etag().equals(etag)
        || (object.etag().equals(computeEtag(""))
            && checksums.matchesObject(object, etagsByPartKey.keySet()));
  }

  Future<Response> completeUpload(Buckets buckets) {
    return uploads
        .findUpload(request)
        .compose(
            upload ->
                upload.isPresent()
                    ? assembleObject(upload.get())
                    : Future.failedFuture(Uploads.createMissingUploadException()))
        .map(etag)
        .recover(
            cause ->
                store
                    .getEntry(request.getObjectKey())
                    .compose(
                        object ->
                            object.isPresent() && isResult(object.get())
                                ? Future.succeededFuture(object.get().etag())
                                : Future.failedFuture(cause)))
        .compose(objectEtag -> buckets.confirmWrite(request, objectEtag).map(objectEtag))
        .map(
            objectEtag ->
                Response.of(
                    new XmlWriter("CompleteMultipartUploadResult")
                        .addElement("Bucket", request.getBucket())
                        .addElement("Key", request.getKey())
                        .addElement("ETag", objectEtag)));
  }

  private Future<Void> assembleObject(Entry upload) {
    return Future.all(
            etagsByPartKey.entrySet().stream()
                .map(part -> readPart(part.getKey(), part.getValue()))
                .toList())
        .compose(
            results -> {
              List<Entry> parts = results.list();
              long sizeBytes = validateSizes(parts);
              checksums.verifyParts(parts, sizeBytes);
              ValueWriter writer = store.startWrite(request.getObjectKey(), sizeBytes);
              PartStream stream =
                  new PartStream(
                      data -> {
                        checksums.addData(data);
                        return writer.appendData(data);
                      });
              return stream
                  .copyParts(store, parts)
                  .recover(cause -> explainCopyFailure(parts, cause))
                  .map(
                      unused -> {
                        Map<String, String> attributes = new HashMap<>(upload.attributes());
                        attributes.putAll(checksums.verifyObject(parts));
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

  /** A part that was uploaded again or aborted during the copy is not a lost one. */
  private Future<Void> explainCopyFailure(List<Entry> parts, Throwable cause) {
    if (!Failures.isLost(cause)) {
      return Future.failedFuture(cause);
    }
    return Future.all(
            parts.stream()
                .map(
                    part ->
                        readPart(part.key(), part.etag())
                            .map(current -> Arrays.equals(current.locator(), part.locator())))
                .toList())
        .compose(
            results ->
                Future.failedFuture(
                    results.list().contains(false)
                        ? Failures.createUnavailable("a part was replaced during the completion")
                        : cause));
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
