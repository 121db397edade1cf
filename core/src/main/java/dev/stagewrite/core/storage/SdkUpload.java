package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** One conditional write through the SDK, in one request or in parts. */
record SdkUpload(
    SdkTransport transport,
    S3Settings settings,
    SdkOptions options,
    Location location,
    WriteCondition condition) {
  /** Returns the new ETag, or empty if the condition failed. */
  Optional<String> writeObject(Payload payload) {
    if (payload.getSizeBytes() <= settings.maximumPutBytes()) {
      return putObject(payload);
    }
    try {
      return RetryPolicy.ofTimeout(settings.retryTimeout())
          .retryOn(ErrorCode.CONFLICT, () -> uploadParts(payload));
    } catch (StagewriteException e) {
      // To callers, CONFLICT would mean that the table has changed.
      throw e.getCode() == ErrorCode.CONFLICT
          ? new StagewriteException(ErrorCode.STORE_UNAVAILABLE, String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private Optional<String> putObject(Payload payload) {
    PutObjectRequest.Builder request =
        PutObjectRequest.builder()
            .bucket(location.getBucket())
            .key(location.getKey())
            .ifMatch(getIfMatch())
            .ifNoneMatch(getIfNoneMatch())
            .serverSideEncryption(options.encryption())
            .ssekmsKeyId(options.kmsKeyId());
    if (settings.checksum() == S3Settings.UploadChecksum.MD5) {
      request.contentMD5(S3Call.encodeMd5(payload));
    } else {
      request.checksumCRC32C(S3Call.encodeCrc32c(payload));
    }
    return transport.sendCall(
        "PUT",
        location,
        payload.getSizeBytes(),
        getRefusalStatuses(),
        (client, configuration) -> {
          AwsRequestOverrideConfiguration.Builder withHints = configuration.toBuilder();
          S3Call.getHintHeaders(location, payload).forEach(withHints::putHeader);
          return client
              .putObject(
                  request.overrideConfiguration(withHints.build()).build(), createBody(payload))
              .eTag();
        });
  }

  /** An upload that fails is left to cleanup, which lists and aborts it. */
  private Optional<String> uploadParts(Payload payload) {
    String uploadId =
        transport.sendCall(
            "POST",
            location,
            (client, configuration) ->
                client
                    .createMultipartUpload(
                        request ->
                            request
                                .overrideConfiguration(configuration)
                                .bucket(location.getBucket())
                                .key(location.getKey())
                                .serverSideEncryption(options.encryption())
                                .ssekmsKeyId(options.kmsKeyId()))
                    .uploadId());
    List<CompletedPart> parts = new ArrayList<>();
    for (long offset = 0; offset < payload.getSizeBytes(); offset += settings.maximumPutBytes()) {
      parts.add(
          uploadPart(
              uploadId, parts.size() + 1, payload.slice(offset, settings.maximumPutBytes())));
    }
    try {
      Optional<String> etag =
          transport.sendCall(
              "POST",
              location,
              0,
              getRefusalStatuses(),
              (client, configuration) ->
                  client
                      .completeMultipartUpload(
                          request ->
                              request
                                  .overrideConfiguration(configuration)
                                  .bucket(location.getBucket())
                                  .key(location.getKey())
                                  .uploadId(uploadId)
                                  .multipartUpload(upload -> upload.parts(parts))
                                  .ifMatch(getIfMatch())
                                  .ifNoneMatch(getIfNoneMatch()))
                      .eTag());
      if (etag.isEmpty()) {
        abortUpload(transport, location, uploadId);
      }
      return etag;
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.CONFLICT) {
        abortUpload(transport, location, uploadId);
      }
      throw e;
    }
  }

  /** Stores differ in their support for checksums of parts, but all verify Content-MD5. */
  private CompletedPart uploadPart(String uploadId, int partNumber, Payload part) {
    String md5 = S3Call.encodeMd5(part);
    String etag =
        transport
            .sendCall(
                "PUT",
                location,
                part.getSizeBytes(),
                Set.of(),
                (client, configuration) ->
                    client
                        .uploadPart(
                            request ->
                                request
                                    .overrideConfiguration(configuration)
                                    .bucket(location.getBucket())
                                    .key(location.getKey())
                                    .uploadId(uploadId)
                                    .partNumber(partNumber)
                                    .contentMD5(md5),
                            createBody(part))
                        .eTag())
            .orElseThrow();
    return CompletedPart.builder().partNumber(partNumber).eTag(etag).build();
  }

  static void abortUpload(SdkTransport transport, Location location, String uploadId) {
    transport.sendCall(
        "DELETE",
        location,
        0,
        Set.of(404),
        (client, configuration) ->
            client.abortMultipartUpload(
                request ->
                    request
                        .overrideConfiguration(configuration)
                        .bucket(location.getBucket())
                        .key(location.getKey())
                        .uploadId(uploadId)));
  }

  private static RequestBody createBody(Payload payload) {
    return payload.getSizeBytes() == 0
        ? RequestBody.empty()
        : RequestBody.fromContentProvider(
            payload::openStream, payload.getSizeBytes(), "application/octet-stream");
  }

  private @Nullable String getIfMatch() {
    return condition instanceof WriteCondition.IfMatch match ? match.etag() : null;
  }

  private @Nullable String getIfNoneMatch() {
    return condition instanceof WriteCondition.IfAbsent ? "*" : null;
  }

  private Set<Integer> getRefusalStatuses() {
    return getIfMatch() != null
        ? Set.of(404, 412)
        : getIfNoneMatch() != null ? Set.of(412) : Set.of();
  }
}
