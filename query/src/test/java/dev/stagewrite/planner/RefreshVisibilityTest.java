package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refresh applies each run's filter only to the rows that this run pinned. */
class RefreshVisibilityTest extends RefreshTestBase {
  private static final String DISTINCT_SQL =
      "SELECT DISTINCT quantity::INTEGER AS quantity FROM orders WHERE ";

  private void appendOrders(String rows) {
    appendRows("orders", "FROM (VALUES " + rows + ") v(day, quantity)");
  }

  private void refreshQuantities(String condition, int day, RefreshReport.Method expectedMethod) {
    QueryRequest request = createRefresh(DISTINCT_SQL + condition, "orders");
    assertThat(
            refreshAndCompare(request.withParameters(Map.of("day", String.valueOf(day)))).method())
        .isEqualTo(expectedMethod);
  }

  @Test
  void removesKeyWhoseNewRowWasCompactedAndDeleted() {
    appendOrders("(1, '7'), (1, '8')");
    refreshQuantities("day < $day", 2, RefreshReport.Method.FULL);
    appendOrders("(2, '7')");
    compactTable("orders");
    deleteRows("orders", "quantity = '7'");
    refreshQuantities("day < $day", 3, RefreshReport.Method.INCREMENTAL);
  }

  @Test
  void addsKeyWhoseRowWasCompactedAndMovedIntoTheWindow() {
    appendOrders("(5, '8')");
    refreshQuantities("day >= $day", 2, RefreshReport.Method.FULL);
    appendOrders("(2, '7')");
    compactTable("orders");
    deleteRows("orders", "day = 2");
    appendOrders("(4, '7')");
    refreshQuantities("day >= $day", 3, RefreshReport.Method.INCREMENTAL);
  }

  @Test
  void ignoresInvalidRowThatWasCompactedAndDeleted() {
    appendOrders("(1, '7'), (1, '8')");
    refreshQuantities("day < $day", 2, RefreshReport.Method.FULL);
    appendOrders("(1, 'n/a'), (1, '9')");
    compactTable("orders");
    deleteRows("orders", "quantity = 'n/a'");
    refreshQuantities("day < $day", 2, RefreshReport.Method.INCREMENTAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresInvalidNewRowThatOnlyTheOldFilterAccepts(boolean isCompacted) {
    appendOrders("(2, '7'), (3, '8')");
    refreshQuantities("day >= $day", 2, RefreshReport.Method.FULL);
    appendOrders("(2, 'n/a'), (3, '9')");
    if (isCompacted) {
      compactTable("orders");
    }
    refreshQuantities("day >= $day", 3, RefreshReport.Method.INCREMENTAL);
  }
}
