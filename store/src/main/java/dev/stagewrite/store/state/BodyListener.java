package dev.stagewrite.store.state;

/** Follows the bodies that the applied state references. Methods must not block. */
public interface BodyListener {
  void handleBodyAdded(BodyId body);

  /** The body is not referenced and never will be. */
  void handleBodyRemoved(BodyId body);

  /** The whole state was loaded from a snapshot. */
  void handleStateLoaded();

  /** Returns whether this node has yet to check or to copy referenced bodies. */
  default boolean isRepairing() {
    return false;
  }
}
