package dev.stagewrite.core.storage;

import dev.stagewrite.core.testing.InMemoryObjectStore;

/** The contract, on the store of the protocol tests. */
class InMemoryObjectStoreTest extends ObjectStoreContract {
  private final ObjectStore store = new InMemoryObjectStore();

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected Location getRoot() {
    return Location.of("bucket", "root");
  }

  /** Excludes this part of the contract, because the store has no clock. */
  @Override
  void reportsTheAgeOfAnObject() {}
}
