package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.S3Call.ResponseReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HeaderElements;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sends calls, with retries, to the endpoints that currently answer quickly. The SDK provides
 * credentials and signatures; its request pipeline is bypassed for its CPU cost
 * (journal/s3-client.md).
 */
final class S3Transport implements AutoCloseable {
  static final int BUFFER_BYTES = 128 << 10;
  private static final int MAXIMUM_ERROR_BYTES = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(S3Transport.class);

  /** This many refused certificates mean that the client trusts the wrong authority. */
  private static final int UNTRUSTED_ENDPOINT_LIMIT = 8;

  /** A call that an overloaded store keeps refusing gets up to this many further retry timeouts. */
  private static final int OVERLOAD_EXTENSION_COUNT = 14;

  /** The refusal of a larger upload would waste more than a round trip costs. */
  private static final int MAXIMUM_UNPACED_BYTES = 16 << 10;

  /** From this size, an upload always waits for the node to admit it. */
  private static final int MINIMUM_ANNOUNCED_BYTES = 1 << 20;

  /** Lets a node queue or refuse a transfer that would only slow the others. */
  private static final String PACED_HEADER = "x-stagewrite-paced";

  /** With the next one, lets a node serve clients fairly, and their calls in order. */
  private static final String CLIENT_HEADER = "x-stagewrite-client";

  private static final String WAITED_HEADER = "x-stagewrite-waited-ms";

  /** What the earlier attempts of one call have found. */
  private static final class Attempts {
    final long startNanos = System.nanoTime();
    final Set<S3Endpoint> untrustedEndpoints = new HashSet<>();
    @Nullable StagewriteException lastFailure;
    int failureCount;
    int timeoutCount;
    final S3Router.History history = new S3Router.History();
  }

  /** An attempt was cancelled, so that the call starts again at another replica. */
  private static final class SlowTransferException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final S3Settings settings;
  private final Clock clock;
  private final RetryPolicy retryPolicy;
  private final Map<String, List<S3Endpoint>> endpointsByBucket = new ConcurrentHashMap<>();
  private final S3Router router;
  private final String clientId = Long.toHexString(new Random().nextLong());
  private final RetryBudget retryBudget = new RetryBudget(System::nanoTime);
  private final RecentLatency recentLatency = new RecentLatency(System::nanoTime);

  S3Transport(S3Settings settings, Clock clock) {
    this.settings = settings;
    this.clock = clock;
    router =
        new S3Router(
            settings.endpoints().size(),
            this::startProbe,
            (endpoint, location) -> sendProbe(endpoint, S3Call.ofBucket("HEAD", location)));
    retryPolicy = RetryPolicy.ofTimeout(settings.retryTimeout());
  }

  /**
   * Returns what {@code reader} makes of the response, or empty for one of the call's expected
   * statuses and for an upload that its payload allowed to abandon.
   */
  <T> Optional<T> sendCall(S3Call call, ResponseReader<T> reader) {
    List<S3Endpoint> endpoints = getEndpoints(call.location);
    Attempts attempts = new Attempts();
    call.expectsContinue = call.writtenBytes >= MINIMUM_ANNOUNCED_BYTES;
    return retryPolicy.retryOn(
        ErrorCode.STORE_UNAVAILABLE,
        S3Transport::isRefusal,
        OVERLOAD_EXTENSION_COUNT,
        () -> {
          // The endpoint's pacer limits the repetitions after an overload.
          StagewriteException failure = attempts.lastFailure;
          if (failure != null
              && !(failure instanceof OverloadException)
              && !isControlWrite(call)
              && !retryBudget.acquireRetry()) {
            throw failure;
          }
          while (true) {
            S3Endpoint endpoint = router.chooseCheckedEndpoint(endpoints, call, attempts.history);
            try {
              return sendPacedAttempt(endpoint, call, reader, attempts);
            } catch (SlowTransferException e) {
              LOGGER.debug("{} leaves the slow endpoint {}", call, endpoint.host);
              if (call.allowsAbandonment()) {
                return Optional.empty();
              }
              attempts.history.busyEndpoint = endpoint;
              attempts.history.moveCount++;
            }
          }
        });
  }

  private List<S3Endpoint> getEndpoints(Location location) {
    return endpointsByBucket.computeIfAbsent(location.getBucket(), this::createEndpoints);
  }

  /** As {@link ObjectStore#selectLocation}. */
  Location selectLocation(Location preferred, Supplier<Location> alternatives, long sizeBytes) {
    return router.balancer.selectLocation(
        getEndpoints(preferred), preferred, alternatives, sizeBytes);
  }

  private static boolean isRefusal(StagewriteException failure) {
    return failure instanceof OverloadException overload && overload.isRefusal;
  }

  static boolean hasLargeBody(S3Call call) {
    return call.payload != null && call.writtenBytes > MAXIMUM_UNPACED_BYTES;
  }

  /** Such a write renews a lease, or replaces a pointer or a job's state. */
  private static boolean isControlWrite(S3Call call) {
    return call.headers.containsKey("if-match") && !isLargeTransfer(call);
  }

  /**
   * Small requests wait only once they have met the overload themselves, and control writes never.
   */
  private <T> Optional<T> sendPacedAttempt(
      S3Endpoint endpoint, S3Call call, ResponseReader<T> reader, Attempts attempts) {
    boolean isPaced =
        !isControlWrite(call)
            && (isLargeTransfer(call)
                || hasLargeBody(call)
                || attempts.lastFailure instanceof OverloadException);
    if (isPaced && endpoint.pacer.isActive()) {
      waitForPermit(endpoint, call, attempts);
    }
    // A refusal then costs no bandwidth.
    call.expectsContinue |= hasLargeBody(call) && endpoint.pacer.hasRecentRefusal();
    long startNanos = System.nanoTime();
    try {
      Optional<T> result =
          sendAttempt(endpoint, call, reader, attempts, findLiveness(endpoint, call));
      retryBudget.recordSuccess();
      if (isPaced) {
        endpoint.pacer.recordAcceptance();
      }
      return result;
    } catch (StagewriteException e) {
      attempts.lastFailure = e;
      if (e instanceof OverloadException) {
        attempts.history.busyEndpoint = endpoint;
      }
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        boolean wasPaced =
            e instanceof OverloadException && !endpoint.pacer.recordRefusal(startNanos);
        LOGGER
            .atLevel(wasPaced && isRefusal(e) ? Level.DEBUG : Level.WARN)
            .log(
                "S3 attempt={} endpoint={} elapsedMillis={}: {}",
                ++attempts.failureCount,
                endpoint.host,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                e.getMessage());
      }
      throw e;
    }
  }

  private static void waitForPermit(S3Endpoint endpoint, S3Call call, Attempts attempts) {
    // A waiting request counts, so that later ones prefer another replica.
    endpoint.activeRequestCount.incrementAndGet();
    try {
      endpoint.pacer.waitForPermit(attempts.startNanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, call + " was interrupted", e);
    } finally {
      endpoint.activeRequestCount.decrementAndGet();
    }
  }

  private List<S3Endpoint> createEndpoints(String bucket) {
    return settings.endpoints().stream()
        .map(endpoint -> new S3Endpoint(URI.create(endpoint + "/" + bucket), settings, clock))
        .toList();
  }

  /** Returns the hint of any endpoint of {@code bucket} that has sent one. */
  PlacementHint findPlacement(String bucket) {
    return endpointsByBucket.getOrDefault(bucket, List.of()).stream()
        .map(S3Endpoint::getPlacement)
        .filter(hint -> hint.groupCount() > 0)
        .findFirst()
        .orElse(PlacementHint.ABSENT);
  }

  private void startProbe(S3Endpoint endpoint, Location location) {
    if (!location.getKey().isEmpty()) {
      endpoint.startProbe(() -> sendProbe(endpoint, S3Call.ofObject("HEAD", location)));
    }
  }

  private void sendProbe(S3Endpoint endpoint, S3Call call) {
    // A failure makes all requests avoid the endpoint, so a probe has the doubled timeout.
    Attempts attempts = new Attempts();
    attempts.timeoutCount = 2;
    try {
      sendAttempt(
          endpoint, call.expectStatuses(403, 404), (response, body) -> true, attempts, null);
    } catch (OverloadException e) {
      LOGGER.debug("{} has refused a probe, so it works", endpoint.host);
    }
  }

  private <T> Optional<T> sendAttempt(
      S3Endpoint endpoint,
      S3Call call,
      ResponseReader<T> reader,
      Attempts attempts,
      StallTimer.@Nullable Liveness liveness) {
    Instant signedAt = endpoint.signer.getStoreTime();
    HttpUriRequestBase request = endpoint.signer.signCall(call, endpoint.bucketUri, signedAt);
    if (isLargeTransfer(call)) {
      request.addHeader(PACED_HEADER, "1");
      request.addHeader(CLIENT_HEADER, clientId);
      request.addHeader(
          WAITED_HEADER, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - attempts.startNanos));
    }
    // A first timeout can be an election behind a healthy node, and the retry can reach the paused
    // one.
    int timeoutsPerDoubling = settings.endpoints().size() > 1 ? 2 : 1;
    Duration timeout =
        settings
            .stallTimeout()
            .multipliedBy(1L << Math.min(attempts.timeoutCount / timeoutsPerDoubling, 6));
    long startNanos = System.nanoTime();
    endpoint.activeRequestCount.incrementAndGet();
    StallTimer timer = new StallTimer(System::nanoTime, request, timeout, liveness);
    TransferMonitor monitor =
        router.createMonitor(getEndpoints(call.location), endpoint, call, attempts.history);
    timer.setMonitor(monitor);
    try (timer) {
      attachPayload(request, call, timer);
      return endpoint.client.execute(
          endpoint.host,
          request,
          response -> {
            recordResponse(endpoint, call, response, System.nanoTime() - startNanos);
            HttpEntity entity = response.getEntity();
            InputStream body =
                timer.monitorStream(
                    entity == null ? InputStream.nullInputStream() : entity.getContent());
            try {
              return readResponse(endpoint.signer, call, reader, response, body, signedAt);
            } finally {
              timer.resumeTimeout();
            }
          });
    } catch (IOException | IllegalStateException e) {
      // The HTTP client reports some cancellations with an IllegalStateException.
      if (e instanceof IllegalStateException defect && !request.isCancelled()) {
        throw defect;
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new StagewriteException(ErrorCode.FAILURE, call + " was interrupted", e);
      }
      if (monitor != null && monitor.isAbandoned()) {
        throw new SlowTransferException();
      }
      if (request.isCancelled()) {
        attempts.timeoutCount++;
      }
      if (timer.wasEndpointAlive()) {
        // As a failed endpoint it would rank below the nodes that forward to it.
        recordLatency(endpoint, call, System.nanoTime() - startNanos);
        throw new OverloadException(
            call
                + " failed at the busy "
                + endpoint.host
                + ": no progress for "
                + timer.getStalledMillis()
                + " ms",
            false,
            e);
      }
      endpoint.recordFailure();
      endpoint.closeIdleConnections();
      call.expectsContinue |= !request.isCancelled() && call.writtenBytes > BUFFER_BYTES;
      boolean isUntrusted =
          e instanceof SSLPeerUnverifiedException || e.getCause() instanceof CertificateException;
      if (isUntrusted) {
        attempts.untrustedEndpoints.add(endpoint);
      }
      throw new StagewriteException(
          isUntrusted
                  && attempts.untrustedEndpoints.size()
                      >= Math.min(UNTRUSTED_ENDPOINT_LIMIT, settings.endpoints().size())
              ? ErrorCode.FAILURE
              : ErrorCode.STORE_UNAVAILABLE,
          call
              + " failed at "
              + endpoint.host
              + ": "
              + (request.isCancelled()
                  ? "no progress for " + timer.getStalledMillis() + " ms"
                  : e.toString())
              + (isUntrusted ? "; check its certificate and STAGEWRITE_TLS_CA" : ""),
          e);
    } finally {
      endpoint.activeRequestCount.decrementAndGet();
      router.recordTransfer(endpoint, call, attempts.history, monitor);
    }
  }

  private static void attachPayload(HttpUriRequestBase request, S3Call call, StallTimer timer) {
    Payload payload = call.payload;
    if (payload == null) {
      return;
    }
    if (call.expectsContinue) {
      request.addHeader(HttpHeaders.EXPECT, HeaderElements.CONTINUE);
    }
    request.setEntity(
        new EntityTemplate(
            payload.getSizeBytes(),
            null,
            null,
            output -> {
              writePayload(payload, output, timer);
              timer.restartTimeout(call.writtenBytes);
            }));
  }

  static boolean isLargeTransfer(S3Call call) {
    return !call.method.equals("POST") && call.writtenBytes + call.readBytes > BUFFER_BYTES;
  }

  private StallTimer.Liveness findLiveness(S3Endpoint endpoint, S3Call call) {
    return new StallTimer.Liveness(
        endpoint::getAnsweredAtNanos,
        () -> startProbe(endpoint, call.location),
        recentLatency::getNanos,
        isLargeTransfer(call));
  }

  private void recordResponse(
      S3Endpoint endpoint, S3Call call, ClassicHttpResponse response, long latencyNanos) {
    call.hasStoreResponse = HeadRequest.isStoreResponse(response::containsHeader);
    boolean isFirstHint = endpoint.getPlacement().groupCount() == 0;
    endpoint.recordPlacement(response);
    if (isFirstHint) {
      S3Router.predictPlacements(getEndpoints(call.location), endpoint);
    }
    // A failed replica would be replaced by a node that forwards to the same replicas.
    boolean isRefusal = response.containsHeader(S3Endpoint.OVERLOADED_HEADER);
    if (response.getCode() >= 500 && !isRefusal) {
      endpoint.recordFailure();
      return;
    }
    endpoint.recordAnswer();
    if (!call.key.isEmpty() && call.writtenBytes <= BUFFER_BYTES) {
      recordLatency(endpoint, call, latencyNanos);
    }
  }

  private void recordLatency(S3Endpoint endpoint, S3Call call, long latencyNanos) {
    endpoint.recordLatency(latencyNanos);
    if (!isLargeTransfer(call)) {
      recentLatency.recordLatency(latencyNanos);
    }
  }

  private static void writePayload(Payload payload, OutputStream output, StallTimer timer)
      throws IOException {
    byte[] chunk = new byte[(int) Math.min(BUFFER_BYTES, payload.getSizeBytes())];
    for (ByteBuffer buffer : payload.getBuffers()) {
      while (buffer.hasRemaining()) {
        int length = Math.min(chunk.length, buffer.remaining());
        if (buffer.hasArray()) {
          output.write(buffer.array(), buffer.arrayOffset() + buffer.position(), length);
        } else {
          buffer.get(buffer.position(), chunk, 0, length);
          output.write(chunk, 0, length);
        }
        buffer.position(buffer.position() + length);
        timer.recordProgress(length);
      }
    }
  }

  private <T> Optional<T> readResponse(
      S3Signer signer,
      S3Call call,
      ResponseReader<T> reader,
      ClassicHttpResponse response,
      InputStream body,
      Instant signedAt)
      throws IOException {
    int status = response.getCode();
    if (status / 100 == 2) {
      return Optional.of(reader.readResponse(response, body));
    }
    S3Xml.ErrorDocument error = S3Xml.parseError(body.readNBytes(MAXIMUM_ERROR_BYTES));
    boolean isSkewed = (status == 400 || status == 403) && signer.correctClock(response, signedAt);
    S3ErrorResponse errorResponse = new S3ErrorResponse(call, status, error, isSkewed);
    if (!errorResponse.isExpected()) {
      StagewriteException failure = errorResponse.toException();
      throw response.containsHeader(S3Endpoint.OVERLOADED_HEADER)
          ? new OverloadException(failure.getMessage(), true, failure)
          : failure;
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    endpointsByBucket
        .values()
        .forEach(endpoints -> endpoints.forEach(S3Endpoint::closeConnections));
  }
}
