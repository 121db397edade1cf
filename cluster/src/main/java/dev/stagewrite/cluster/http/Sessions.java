package dev.stagewrite.cluster.http;

import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.UserSession;
import dev.stagewrite.core.storage.UserAccessException;

/** Authenticates the clients of an interface that runs SQL. Thread-safe. */
public final class Sessions {
  private final Coordinator coordinator;
  private final Credentials credentials;

  public Sessions(Coordinator coordinator, ServerSettings settings, UserDirectory users) {
    this.coordinator = coordinator;
    this.credentials = new Credentials(settings, users);
  }

  /**
   * Returns the session of the administrator or of a named user. Call it for each request, because
   * the users can change.
   *
   * @throws UserAccessException for any other token
   */
  public UserSession openSession(String token) {
    Caller caller = credentials.identifyCaller(token);
    if (!RouteRight.EXECUTE.admits(caller)) {
      throw new UserAccessException(
          "The coordinator refused the token; expected STAGEWRITE_TOKEN or that of a named user");
    }
    return coordinator.openSession(caller.rights());
  }
}
