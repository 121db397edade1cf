package dev.stagewrite.store.peer;

/** The calls between nodes. Each is {@code POST /<operation>/<group index>}. */
public enum PeerOperation {
  APPEND_ENTRIES,
  REQUEST_VOTE,
  INSTALL_SNAPSHOT,
  START_ELECTION,
  REQUEST_LEADERSHIP,
  GET_STATUS,
  GET_RECOVERY_STATUS,
  PREPARE_SNAPSHOT,
  GET_TERM,
  READ_KEYS,
  WRITE_KEYS,
  READ_BODY,
  WRITE_BODY,
  GET_TRAILER_CHECKSUM,
  GET_IDENTITY,
  JOIN_STORE;

  /** Returns whether only nodes with the same {@link StoreIdentity} may exchange this call. */
  boolean needsIdentity() {
    return this != GET_IDENTITY && this != JOIN_STORE;
  }
}
