package dev.stagewrite.cluster.coordinator;

/** Tells a client to ask another coordinator. */
public final class NotActiveException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  NotActiveException(String name, Coordinator.Role role) {
    super(
        "Coordinator "
            + name
            + (role == Coordinator.Role.STANDBY ? " is a standby" : " cannot reach the store"),
        null,
        false,
        false);
  }
}
