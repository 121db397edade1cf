package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;

/** A request was refused, because its credential is unknown or its user lacks a right. */
public final class UserAccessException extends StagewriteException {
  private static final long serialVersionUID = 1;

  public UserAccessException(String message) {
    super(ErrorCode.INVALID_INPUT, message, null);
  }
}
