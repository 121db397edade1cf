package dev.stagewrite.core.storage;

/** A wrapper of one store, which also chooses the names that balance that store's nodes. */
public abstract class DelegatingObjectStore extends InterceptingObjectStore {
  protected final ObjectStore delegate;

  /** Wraps {@code delegate}. */
  protected DelegatingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  protected final ObjectStore findPlacementStore(Location location) {
    return delegate;
  }
}
