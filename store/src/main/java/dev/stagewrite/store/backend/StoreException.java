package dev.stagewrite.store.backend;

/** A failure with its HTTP status and S3 error code. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private final int status;
  private final String code;
  private final boolean isOverload;

  public StoreException(int status, String code, String message) {
    this(status, code, message, false);
  }

  StoreException(int status, String code, String message, boolean isOverload) {
    super(message, null, false, false);
    this.isOverload = isOverload;
    this.status = status;
    this.code = code;
  }

  boolean isOverload() {
    return isOverload;
  }

  public int getStatus() {
    return status;
  }

  public String getCode() {
    return code;
  }
}
