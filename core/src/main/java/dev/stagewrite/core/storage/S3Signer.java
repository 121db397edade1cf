package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.net.URI;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.HttpResponse;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Turns a call into an HTTP request with the SDK's Signature Version 4, in the store's time. */
final class S3Signer {
  private static final Duration SKEW_TOLERANCE = Duration.ofMinutes(4);
  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final S3Settings settings;
  private final Clock localClock;
  private volatile Clock storeClock;

  S3Signer(S3Settings settings, Clock localClock) {
    this.settings = settings;
    this.localClock = localClock;
    storeClock = localClock;
  }

  Instant getStoreTime() {
    return storeClock.instant();
  }

  HttpUriRequestBase signCall(S3Call call, URI bucketUri, Instant time) {
    String path =
        bucketUri.getRawPath()
            + (call.key.isEmpty() && !bucketUri.getRawPath().isEmpty()
                ? ""
                : "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(call.key));
    // For http the SDK would hash the payload with SHA-256. The scheme is not signed; the checksum
    // header is.
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .protocol("https")
            .host(bucketUri.getRawAuthority())
            .method(SdkHttpMethod.valueOf(call.method))
            .encodedPath(path);
    call.parameters.forEach(unsigned::putRawQueryParameter);
    call.headers.forEach(unsigned::putHeader);
    SdkHttpRequest signed =
        signer
            .sign(
                request ->
                    request
                        .identity(resolveCredentials())
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, settings.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(
                            AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC)))
            .request();
    HttpUriRequestBase request = new HttpUriRequestBase(call.method, bucketUri);
    request.setPath(path + signed.encodedQueryParameters().map(query -> "?" + query).orElse(""));
    signed.forEachHeader((name, values) -> request.addHeader(name, values.get(0)));
    return request;
  }

  private AwsCredentials resolveCredentials() {
    try {
      return settings.credentials().resolveCredentials();
    } catch (SdkException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "No S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. " + e.getMessage(),
          e);
    }
  }

  /** Adopts the time of a refusal if it is far from the request's; returns whether it was. */
  boolean correctClock(HttpResponse refusal, Instant signedAt) {
    Instant storeTime = DateUtils.parseStandardDate(refusal, "Date");
    if (storeTime == null
        || Duration.between(signedAt, storeTime).abs().compareTo(SKEW_TOLERANCE) < 0) {
      return false;
    }
    storeClock = Clock.offset(localClock, Duration.between(localClock.instant(), storeTime));
    return true;
  }
}
