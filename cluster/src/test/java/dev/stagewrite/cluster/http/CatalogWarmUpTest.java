package dev.stagewrite.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CatalogWarmUpTest {
  private static List<Operation> recordWarmUp(boolean isStoreAvailable) {
    List<Operation> operations = new CopyOnWriteArrayList<>();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            operations.add(operation);
            if (!isStoreAvailable) {
              throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "Injected outage");
            }
            return request.apply(new InMemoryObjectStore());
          }
        };
    CatalogWarmUp.sendRequests(
        new TableCatalog(Environment.of(store), Location.parse("s3://warehouse")));
    return operations;
  }

  @Test
  void onlyReadsFromTheStore() {
    assertThat(recordWarmUp(true)).hasSizeGreaterThan(200).containsOnly(Operation.GET);
  }

  @Test
  void stopsAtTheFirstFailure() {
    assertThat(recordWarmUp(false)).hasSize(1);
  }
}
