package dev.stagewrite.cluster.coordinator;

/** Tells a client to ask another coordinator. */
public final class NotActiveException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  NotActiveException(String name) {
    super("Coordinator " + name + " is a standby", null, false, false);
  }
}
