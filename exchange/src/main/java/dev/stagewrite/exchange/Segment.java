package dev.stagewrite.exchange;

/**
 * A non-empty byte range of an exchange object that can be read alone.
 *
 * @param index the exchange partition; without key columns, the position in the object
 */
record Segment(int index, long offset, long length, long rowCount, int crc32c) {}
