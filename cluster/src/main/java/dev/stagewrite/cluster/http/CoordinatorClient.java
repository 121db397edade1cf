package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.TlsContexts;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the active coordinator, and finds its successor after a failure. It uses {@link
 * HttpURLConnection}, which loads few classes, because starting the JVM is most of a small job's
 * time. Thread-safe.
 */
public final class CoordinatorClient implements JobService, SqlService {
  private static final Duration INITIAL_REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAXIMUM_REQUEST_TIMEOUT = Duration.ofSeconds(60);
  static final Duration EXPLAIN_TIMEOUT = Duration.ofMinutes(30);

  /** How long the client retries while no coordinator has ever answered. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(5);

  /** While a coordinator answers, the client waits as long as its job waits for the store. */
  private static final Duration STORE_OUTAGE_TIMEOUT = Duration.ofMinutes(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private final ClusterAccess access;
  private final @Nullable SSLSocketFactory socketFactory;
  private volatile int activeIndex;
  private volatile boolean hasReachedCoordinator;

  record JobList(List<String> jobIds) {}

  public CoordinatorClient(ClusterAccess access) {
    this.access = access;
    this.socketFactory =
        access.trustedCertificates() == null
            ? null
            : TlsContexts.createContext(access.trustedCertificates()).getSocketFactory();
  }

  /** Returns a client for the cluster that {@link ClusterAccess#fromVariables} finds, if any. */
  public static Optional<CoordinatorClient> fromVariables(Map<String, String> variables) {
    return ClusterAccess.fromVariables(variables).map(CoordinatorClient::new);
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return callActive(
        "submit", submission, JobProgress.class, Duration.ZERO, formatAdvice(submission.toKey()));
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    return callActive(
        "progress", key, JobProgress.class, Duration.ZERO, formatAdvice(key.toJobKey()));
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return callActive("explain", request, QueryExplanation.class, EXPLAIN_TIMEOUT, null);
  }

  @Override
  public List<String> listAbortedJobIds(SqlRequest script) {
    try {
      return callActive(
              "aborted-jobs", SqlSubmission.of(script), JobList.class, EXPLAIN_TIMEOUT, null)
          .jobIds();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // A coordinator of release 0.4.0 lacks the operation. The statement gets any other refusal.
      return List.of();
    }
  }

  @Override
  public StatementResult submitStatement(SqlSubmission submission) {
    String submissionId = submission.submissionId();
    return callActive(
        submissionId == null ? "sql" : "sql?submissionId=" + URLEncoder.encode(submissionId, UTF_8),
        submission,
        StatementResult.class,
        Duration.ZERO,
        "The statement may still finish. To resolve it, repeat this command with --job-id "
            + submission.script().jobId());
  }

  /** Returns the profile of a running or stopped job. */
  public JobProfile getProfile(JobKey key) {
    return callActive("profile", key, JobProfile.class, Duration.ZERO, null);
  }

  /** Aborts a job unless it has committed, and returns its outcome. */
  @Override
  public JobProgress abortJob(JobKey key) {
    return callActive("abort", key, JobProgress.class, Duration.ZERO, formatAdvice(key));
  }

  /**
   * Calls the coordinators in turn until the active one answers. {@code advice} says how to resolve
   * the outcome that a failure leaves unknown, if there is one.
   */
  private <T> T callActive(
      String operation,
      Object request,
      Class<T> responseType,
      Duration processingTimeout,
      @Nullable String advice) {
    byte[] body = Json.encodeValue(request);
    long startNanos = System.nanoTime();
    Duration timeout = INITIAL_REQUEST_TIMEOUT;
    boolean mayHaveBeenSent = hasReachedCoordinator;
    while (true) {
      List<String> errors = new ArrayList<>();
      boolean hasTimedOut = false;
      boolean hasStandbyAnswered = false;
      int untrustedCount = 0;

      int firstIndex = activeIndex;
      for (int offset = 0; offset < access.endpoints().size(); offset++) {
        int index = (firstIndex + offset) % access.endpoints().size();
        URI endpoint = access.endpoints().get(index);
        boolean isConnected = false;

        try {
          HttpURLConnection connection =
              openConnection(endpoint.resolve("/api/v2/" + operation), timeout, processingTimeout);
          isConnected = true;
          mayHaveBeenSent = true;
          byte[] response =
              processingTimeout.isZero()
                  ? exchangeBodies(connection, body)
                  : exchangeWhileResponsive(endpoint, connection, body, timeout);
          hasReachedCoordinator = true;
          if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
            activeIndex = index;
            return Json.decodeValue(response, responseType);
          }
          if (connection.getResponseCode() < HttpURLConnection.HTTP_BAD_GATEWAY) {
            throw decodeFailure(connection, response);
          }
          hasStandbyAnswered = true;
          errors.add(endpoint + " is not active or cannot reach the store");
        } catch (IOException e) {
          if (e instanceof SSLHandshakeException && e.getCause() instanceof CertificateException) {
            untrustedCount++;
            errors.add(
                "The certificate of "
                    + endpoint
                    + " is not trusted; check STAGEWRITE_TLS_CA: "
                    + e.getMessage());
            continue;
          }
          hasTimedOut |= e instanceof SocketTimeoutException;
          boolean wasClosed =
              e instanceof SSLException || (isConnected && e instanceof SocketException);
          errors.add(
              endpoint + ": " + e + (wasClosed ? ClusterAccess.suggestScheme(endpoint) : ""));
        }
      }
      if (untrustedCount == access.endpoints().size() && !mayHaveBeenSent) {
        throw new StagewriteException(ErrorCode.INVALID_INPUT, String.join("; ", errors), null);
      }
      Duration retryTimeout =
          hasStandbyAnswered
              ? STORE_OUTAGE_TIMEOUT
              : hasReachedCoordinator ? FAILOVER_TIMEOUT : FIRST_CONTACT_TIMEOUT;
      if (System.nanoTime() - startNanos > retryTimeout.toNanos()) {
        throw describeUnreachable(errors, mayHaveBeenSent ? advice : null);
      }
      // A slow network looks like a paused coordinator, so each round allows more time. If a
      // standby answered in time, the other has probably failed, and a long wait for it would
      // outlast the takeover.
      timeout =
          hasTimedOut
              ? Collections.min(
                  List.of(
                      timeout.plus(timeout.dividedBy(hasStandbyAnswered ? 10 : 2)),
                      MAXIMUM_REQUEST_TIMEOUT))
              : timeout;
      Sleeper.SYSTEM.sleep(RETRY_DELAY);
    }
  }

  private HttpURLConnection openConnection(URI uri, Duration timeout, Duration processingTimeout)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    if (socketFactory != null && connection instanceof HttpsURLConnection secureConnection) {
      secureConnection.setSSLSocketFactory(socketFactory);
    }
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.plus(processingTimeout).toMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + access.token());
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.connect();
    return connection;
  }

  /** Waits beyond {@code timeout} only while {@code endpoint} answers health requests. */
  private byte[] exchangeWhileResponsive(
      URI endpoint, HttpURLConnection connection, byte[] body, Duration timeout)
      throws IOException {
    FutureTask<byte[]> response = new FutureTask<>(() -> exchangeBodies(connection, body));
    Thread thread = new Thread(response, "stagewrite-coordinator-request");
    // An abandoned request must not delay the program's exit.
    thread.setDaemon(true);
    thread.start();
    while (true) {
      try {
        return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        try {
          HttpURLConnection probe =
              openConnection(endpoint.resolve("/_admin/health"), timeout, Duration.ZERO);
          probe.getResponseCode();
          probe.disconnect();
        } catch (IOException probeFailure) {
          if (!response.isDone()) {
            throw probeFailure;
          }
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new StagewriteException(
            ErrorCode.FAILURE, "Interrupted while waiting for coordinator " + endpoint, e);
      }
    }
  }

  private static byte[] exchangeBodies(HttpURLConnection connection, byte[] body)
      throws IOException {
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body);
    }
    try (InputStream input =
        connection.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return input == null ? new byte[0] : input.readAllBytes();
    }
  }

  private static StagewriteException decodeFailure(HttpURLConnection connection, byte[] response)
      throws IOException {
    return "application/json".equals(connection.getContentType())
        ? Json.decodeValue(response, Failure.class).toException()
        : StagewriteException.ofInvalidInput(
            "%s answered %d %s; check STAGEWRITE_COORDINATORS",
            connection.getURL(), connection.getResponseCode(), connection.getResponseMessage());
  }

  private static StagewriteException describeUnreachable(
      List<String> errors, @Nullable String advice) {
    String cause = "No coordinator is available (" + String.join("; ", errors) + ")";
    return advice == null
        ? new StagewriteException(ErrorCode.FAILURE, cause, null)
        : StagewriteException.of(ErrorCode.OUTCOME_UNKNOWN, "%s. %s", cause, advice);
  }

  private static String formatAdvice(JobKey key) {
    return "The job may still commit. To resolve it, repeat this command with --job-id %s, or run: stagewrite job status --table %s --job-id %1$s"
        .formatted(key.jobId(), key.table());
  }
}
