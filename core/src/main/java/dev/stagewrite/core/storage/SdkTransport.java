package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/**
 * Calls the SDK's {@link S3Client}. The SDK's own retries are off: they end after a few attempts,
 * and cover neither a response body nor expired credentials.
 */
final class SdkTransport implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SdkTransport.class);
  private static final int MAXIMUM_CONNECTION_COUNT = 4096;

  /**
   * A socket timeout does not apply to writes, so an upload gets one timeout for each such amount.
   */
  private static final long UPLOADED_BYTES_PER_TIMEOUT = 2 << 20;

  /**
   * S3 answers SlowDown for tens of seconds while it divides a prefix; frequent retries prolong
   * that.
   */
  private static final Duration MAXIMUM_RETRY_DELAY = Duration.ofSeconds(8);

  /** One attempt of a request. An {@link IOException} makes it be sent again. */
  interface Call<T> {
    T send(S3Client client, AwsRequestOverrideConfiguration configuration) throws IOException;
  }

  private final S3Settings settings;
  private final SdkOptions options;
  private final RetryPolicy retryPolicy;
  private final S3Client client;
  private volatile boolean hadCredentials;

  /** Advances when its endpoint fails. All endpoints serve the same store. */
  private final AtomicInteger endpointIndex = new AtomicInteger();

  SdkTransport(S3Settings settings, SdkOptions options) {
    this.settings = settings;
    this.options = options;
    retryPolicy = RetryPolicy.ofTimeout(settings.retryTimeout(), MAXIMUM_RETRY_DELAY);
    Apache5HttpClient.Builder http =
        Apache5HttpClient.builder()
            .maxConnections(MAXIMUM_CONNECTION_COUNT)
            .connectionTimeout(settings.stallTimeout())
            .socketTimeout(settings.stallTimeout().multipliedBy(3));
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(settings.region()))
            .credentialsProvider((AwsCredentialsProvider) this::resolveCredentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .crossRegionAccessEnabled(settings.endpoints().isEmpty())
            .overrideConfiguration(
                configuration -> {
                  configuration.retryStrategy(AwsRetryStrategy.doNotRetry());
                  if (settings.checksum() == S3Settings.UploadChecksum.MD5) {
                    configuration.addExecutionInterceptor(new Md5DeleteInterceptor());
                  }
                });
    if (!settings.endpoints().isEmpty()) {
      URI endpoint = settings.endpoints().get(0);
      builder
          .endpointOverride(endpoint)
          .forcePathStyle(options.usesPathStyle() && !S3Settings.isAws(endpoint));
      Path trustedCertificates = settings.findTrustedCertificates(endpoint);
      if (trustedCertificates != null) {
        http.tlsTrustManagersProvider(() -> TlsContexts.createTrustManagers(trustedCertificates));
      }
    } else if (!settings.region().matches("[a-z0-9-]+")) {
      throw StagewriteException.ofInvalidInput(
          "AWS_REGION='%s' is not a region", settings.region());
    }
    http.proxyConfiguration(
        readProxy(
            settings.endpoints().isEmpty() ? "https" : settings.endpoints().get(0).getScheme()));
    client = builder.httpClientBuilder(http).build();
  }

  /** By default the SDK reads only HTTP_PROXY, even for an endpoint with the scheme https. */
  private static ProxyConfiguration readProxy(String scheme) {
    ProxyConfigProvider source =
        ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, scheme);
    ProxyConfiguration.Builder proxy =
        ProxyConfiguration.builder()
            .useSystemPropertyValues(false)
            .useEnvironmentVariableValues(false);
    if (source.host() != null) {
      proxy
          .endpoint(
              URI.create(
                  "http://" + source.host() + (source.port() > 0 ? ":" + source.port() : ":80")))
          .username(source.userName().orElse(null))
          .password(source.password().orElse(null))
          .nonProxyHosts(source.nonProxyHosts());
    }
    return proxy.build();
  }

  /** A provider that has worked, or that only times out, is tried again like the store itself. */
  private AwsCredentials resolveCredentials() {
    try {
      AwsCredentials credentials = settings.credentials().resolveCredentials();
      hadCredentials = true;
      return credentials;
    } catch (SdkException e) {
      throw new StagewriteException(
          hadCredentials || hasCause(e, SocketTimeoutException.class)
              ? ErrorCode.STORE_UNAVAILABLE
              : ErrorCode.FAILURE,
          "No S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. " + e.getMessage(),
          e);
    }
  }

  /** Returns the result of a call that has no expected error and uploads nothing. */
  <T> T sendCall(String method, Location location, Call<T> call) {
    return sendCall(method, location, 0, Set.of(), call).orElseThrow();
  }

  /** Returns the result of {@code call}, or empty for one of {@code expectedStatuses}. */
  <T> Optional<T> sendCall(
      String method,
      Location location,
      long uploadedBytes,
      Set<Integer> expectedStatuses,
      Call<T> call) {
    AtomicInteger failureCount = new AtomicInteger();
    return retryPolicy.retryOn(
        ErrorCode.STORE_UNAVAILABLE,
        () -> {
          StagewriteException failure;
          int index = endpointIndex.get();
          try {
            return Optional.of(
                call.send(client, createConfiguration(index, uploadedBytes, failureCount.get())));
          } catch (AwsServiceException e) {
            SdkErrorResponse errorResponse = new SdkErrorResponse(method, location, e);
            if (errorResponse.isResult(expectedStatuses)) {
              return Optional.empty();
            }
            failure = errorResponse.toException(settings);
          } catch (IOException | UncheckedIOException | SdkException e) {
            failure = convertFailure(method + " " + location, e);
          }
          if (failure.getCode() == ErrorCode.STORE_UNAVAILABLE) {
            endpointIndex.compareAndSet(
                index, (index + 1) % Math.max(1, settings.endpoints().size()));
            LOGGER.warn("S3 attempt={}: {}", failureCount.incrementAndGet(), failure.getMessage());
          }
          throw failure;
        });
  }

  private AwsRequestOverrideConfiguration createConfiguration(
      int index, long uploadedBytes, int failureCount) {
    AwsRequestOverrideConfiguration.Builder configuration =
        AwsRequestOverrideConfiguration.builder();
    if (index > 0) {
      configuration.addPlugin(service -> service.endpointOverride(settings.endpoints().get(index)));
    }
    if (options.isRequesterPays()) {
      configuration.putHeader("x-amz-request-payer", "requester");
    }
    if (uploadedBytes > 0) {
      configuration.apiCallAttemptTimeout(
          settings
              .stallTimeout()
              .multipliedBy(
                  (3 + uploadedBytes / UPLOADED_BYTES_PER_TIMEOUT) * (1L + failureCount)));
    }
    return configuration.build();
  }

  private static StagewriteException convertFailure(String request, Exception failure) {
    if (failure instanceof AbortedException || Thread.currentThread().isInterrupted()) {
      return new StagewriteException(ErrorCode.FAILURE, request + " was interrupted", failure);
    }
    boolean isUntrusted =
        hasCause(failure, CertificateException.class)
            || hasCause(failure, SSLPeerUnverifiedException.class);
    return new StagewriteException(
        isUntrusted ? ErrorCode.FAILURE : ErrorCode.STORE_UNAVAILABLE,
        request
            + " failed: "
            + failure.getMessage()
            + (isUntrusted ? "; check the certificate and STAGEWRITE_TLS_CA" : ""),
        failure);
  }

  private static boolean hasCause(@Nullable Throwable failure, Class<? extends Throwable> type) {
    return failure != null && (type.isInstance(failure) || hasCause(failure.getCause(), type));
  }

  @Override
  public void close() {
    client.close();
  }
}
