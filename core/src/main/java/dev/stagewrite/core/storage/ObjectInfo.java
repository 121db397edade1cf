package dev.stagewrite.core.storage;

/** An object's address, size and ETag. The ETag changes whenever the content does. */
public record ObjectInfo(Location location, long sizeBytes, String etag) {
  /** Returns whether this is the content of {@code pinned}, which any release may have stored. */
  public boolean hasContentOf(ObjectInfo pinned) {
    return sizeBytes == pinned.sizeBytes && LocalEtags.matchesEtag(pinned.etag, etag);
  }
}
