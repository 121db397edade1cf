package dev.stagewrite.core.storage;

/** An object's address, size and ETag. The ETag changes whenever the content does. */
public record ObjectInfo(Location location, long sizeBytes, String etag) {}
