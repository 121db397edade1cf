package dev.stagewrite.core.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.interceptor.SdkExecutionAttribute;
import software.amazon.awssdk.core.interceptor.SdkInternalExecutionAttribute;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Gives a bulk delete a Content-MD5 header in place of the CRC32 that the SDK always adds to it.
 */
final class Md5DeleteInterceptor implements ExecutionInterceptor {
  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    if (!(context.request() instanceof DeleteObjectsRequest)) {
      return context.httpRequest();
    }
    attributes.putAttribute(SdkInternalExecutionAttribute.HTTP_CHECKSUM, null);
    attributes.putAttribute(SdkExecutionAttribute.RESOLVED_CHECKSUM_SPECS, null);
    try (InputStream body =
        context.requestBody().orElseThrow().contentStreamProvider().newStream()) {
      return context.httpRequest().toBuilder()
          .putHeader("Content-MD5", Md5Utils.md5AsBase64(body))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
