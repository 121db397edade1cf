package dev.stagewrite.core.catalog;

import java.util.function.Consumer;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;

/** Handles two responses to a request for a table that Iceberg's handlers misread. */
final class TableErrorHandler extends ErrorHandler {
  /** Iceberg's HTTP client gives this type to a response that {@link #parseResponse} refuses. */
  private static final String UNPARSED_TYPE = "RESTException";

  private static final int EXPIRED_TOKEN_STATUS = 419;

  private final ErrorHandler delegate;

  TableErrorHandler(Consumer<ErrorResponse> delegate) {
    this.delegate = (ErrorHandler) delegate;
  }

  @Override
  public ErrorResponse parseResponse(int code, String json) {
    return code == 404 ? ErrorResponseParser.fromJson(json) : delegate.parseResponse(code, json);
  }

  @Override
  public void accept(ErrorResponse error) {
    // A gateway without a route answers 404 too, which says nothing about the table.
    // The REST specification requires error.type, whose value differs between catalogs.
    if (error.code() == 404 && (error.type() == null || UNPARSED_TYPE.equals(error.type()))) {
      throw new RESTException("HTTP 404 without the error body of an Iceberg catalog");
    }
    if (error.code() == EXPIRED_TOKEN_STATUS) {
      throw new NotAuthorizedException("The token has expired: %s", error.message());
    }
    delegate.accept(error);
  }
}
