package dev.stagewrite.core.storage;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the production store. */
public final class ObjectStores {

  private ObjectStores() {}

  /**
   * Returns a store for local and S3 locations, with retries, configured by environment variables.
   */
  public static ObjectStore fromVariables(Map<String, String> variables) {
    ObjectStore localStore = new LocalObjectStore();
    return new InterceptingObjectStore() {
      private volatile @Nullable ObjectStore s3Store;

      @Override
      protected <T> T intercept(
          Operation operation, Location location, Function<ObjectStore, T> request) {
        if (location.isLocal()) {
          return request.apply(localStore);
        }
        ObjectStore store = s3Store;
        return request.apply(store != null ? store : createS3Store());
      }

      // Created on first use, so that a local job needs no S3 settings.
      private synchronized ObjectStore createS3Store() {
        if (s3Store == null) {
          s3Store =
              new ConditionCheckingObjectStore(
                  new S3ObjectStore(S3Settings.fromVariables(variables)));
        }
        return s3Store;
      }
    };
  }
}
