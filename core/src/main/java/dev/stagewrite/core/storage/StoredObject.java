package dev.stagewrite.core.storage;

/** The whole content of an object, with the ETag of that content. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredObject(byte[] content, String etag) {}
