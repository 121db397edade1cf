package dev.stagewrite.flight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cluster.coordinator.UserSession;
import dev.stagewrite.cluster.http.Sessions;
import dev.stagewrite.core.storage.UserAccessException;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.Base64;
import java.util.Map;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.apache.arrow.flight.auth2.Auth2Constants;
import org.apache.arrow.flight.auth2.AuthUtilities;

/** The user and the settings of one call. The server keeps nothing between two calls. */
final class ClientCall implements FlightServerMiddleware {
  static final Key<ClientCall> KEY = Key.of("stagewrite-call");

  /** The JDBC driver sends each URL parameter that it does not know as a header. */
  private static final String TIME_ZONE_HEADER = "time-zone";

  private final UserSession session;
  private final String token;
  private final String timeZone;
  private final boolean hasPassword;
  private final ClientKind kind;

  /** Authenticates a bearer token, or a token that is the password of any user name. */
  ClientCall(Sessions sessions, CallHeaders headers) {
    String bearerToken =
        AuthUtilities.getValueFromAuthHeader(headers, Auth2Constants.BEARER_PREFIX);
    String credential = AuthUtilities.getValueFromAuthHeader(headers, Auth2Constants.BASIC_PREFIX);
    hasPassword = credential != null;
    timeZone = requireNonNullElse(headers.get(TIME_ZONE_HEADER), QueryRequest.DEFAULT_TIME_ZONE);
    try {
      token =
          credential == null
              ? requireNonNullElse(bearerToken, "")
              : new String(Base64.getDecoder().decode(credential), UTF_8)
                  .replaceFirst("^[^:]*:", "");
      session = sessions.openSession(token);
      kind = ClientKind.of(headers);
    } catch (UserAccessException | IllegalArgumentException e) {
      throw CallStatus.UNAUTHENTICATED.withDescription(e.getMessage()).toRuntimeException();
    }
  }

  static ClientCall of(FlightProducer.CallContext context) {
    return context.getMiddleware(KEY);
  }

  UserSession getSession() {
    return session;
  }

  ClientKind getKind() {
    return kind;
  }

  String getToken() {
    return token;
  }

  /** Returns a script of {@code sql} with a new id. */
  SqlRequest createRequest(String sql) {
    return createRequest("flight-" + session.getEnvironment().generateUuid(), sql);
  }

  SqlRequest createRequest(String scriptId, String sql) {
    return new SqlRequest(
        scriptId,
        sql,
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        timeZone,
        SqlRequest.MAXIMUM_ROW_LIMIT);
  }

  /** A client that has a password expects the bearer token of its later calls. */
  @Override
  public void onBeforeSendingHeaders(CallHeaders headers) {
    if (hasPassword) {
      headers.insert(Auth2Constants.AUTHORIZATION_HEADER, Auth2Constants.BEARER_PREFIX + token);
    }
  }

  @Override
  public void onCallCompleted(CallStatus status) {}

  @Override
  public void onCallErrored(Throwable failure) {}
}
