package dev.stagewrite.cluster.coordinator;

/** Tells a client to ask another coordinator. */
public final class NotActiveException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  NotActiveException(String name, Coordinator.Role role) {
    super(
        "Coordinator "
            + name
            + switch (role) {
              case STARTING -> " has not yet read its lease from the store";
              case DISCONNECTED -> " cannot reach the store";
              default -> " is a standby";
            },
        null,
        false,
        false);
  }
}
