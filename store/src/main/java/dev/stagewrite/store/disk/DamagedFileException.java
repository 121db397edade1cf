package dev.stagewrite.store.disk;

import java.io.IOException;

/**
 * Bytes or directory entries that were read without an error prove that stored data is damaged. Any
 * other {@link IOException} may be temporary, and shows nothing about the data.
 */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public DamagedFileException(String message) {
    super(message);
  }
}
