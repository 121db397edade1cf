package dev.stagewrite.flight;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.util.List;
import org.apache.arrow.flight.CallHeaders;

/** The clients that a coordinator tells apart. */
enum ClientKind {
  /** Stagewrite's driver, which sends an envelope as a statement's text. */
  STAGEWRITE_JDBC,
  /**
   * Arrow's driver alone. It repeats an empty batch, ignores a rollback, truncates parameters and
   * shifts times, and a server can see none of that.
   */
  ARROW_JDBC,
  OTHER;

  static ClientKind of(CallHeaders headers) {
    String version = headers.get("stagewrite-jdbc");
    if (version == null) {
      return String.valueOf(headers.get("user-agent")).startsWith("JDBC Flight SQL Driver")
          ? ARROW_JDBC
          : OTHER;
    }
    if (!version.equals("1")) {
      throw new IllegalArgumentException(
          "The JDBC driver has protocol version " + version + "; expected 1. Use this release's");
    }
    return STAGEWRITE_JDBC;
  }

  /** Refuses Arrow's driver for {@code subject}, which it handles wrongly. */
  void checkSupport(String subject) {
    if (this == ARROW_JDBC) {
      throw StagewriteException.ofInvalidInput(
          "Arrow's JDBC driver gives wrong results for %s. Add stagewrite-jdbc-VERSION.jar to the class path, and start the URL with jdbc:stagewrite://",
          subject);
    }
  }

  void checkColumns(List<Column> columns) {
    for (Column column : columns) {
      if (column.type().getKind() != SqlType.Kind.DATE
          && column.type().containsType(ArrowTypes::isTemporal)) {
        checkSupport("the column " + column.name() + " of type " + column.type());
      }
    }
  }
}
