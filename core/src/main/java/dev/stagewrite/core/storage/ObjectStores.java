package dev.stagewrite.core.storage;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the production store. */
public final class ObjectStores {

  /** If set, the comma-separated locations outside which every request is refused. */
  public static final String ALLOWED_LOCATIONS_VARIABLE = "STAGEWRITE_ALLOWED_LOCATIONS";

  /** The entry of {@link #ALLOWED_LOCATIONS_VARIABLE} that allows every bucket. */
  public static final String ALL_BUCKETS = "s3://";

  private ObjectStores() {}

  /**
   * Returns a store for local and S3 locations, with retries, configured by environment variables.
   */
  public static ObjectStore fromVariables(Map<String, String> variables) {
    return restrictStore(variables, createUnrestrictedStore(variables));
  }

  static ObjectStore restrictStore(Map<String, String> variables, ObjectStore store) {
    List<String> entries = splitEntries(variables, ALLOWED_LOCATIONS_VARIABLE);
    if (entries.isEmpty() && variables.containsKey(ALLOWED_LOCATIONS_VARIABLE)) {
      throw StagewriteException.ofInvalidInput(
          "%s is set but names no location. To allow every location, set it to 's3://,/'",
          ALLOWED_LOCATIONS_VARIABLE);
    }

    return entries.isEmpty()
        ? store
        : new RestrictedObjectStore(
            store,
            entries.stream()
                .filter(entry -> !entry.equals(ALL_BUCKETS))
                .map(Location::parse)
                .toList(),
            entries.contains(ALL_BUCKETS));
  }

  /** Returns the comma-separated entries of the variable {@code name}; none if it is not set. */
  public static List<String> splitEntries(Map<String, String> variables, String name) {
    return Stream.of(variables.getOrDefault(name, "").split(","))
        .map(String::strip)
        .filter(text -> !text.isEmpty())
        .toList();
  }

  /** As {@link #fromVariables}, for a node's own locations: it ignores the allowed locations. */
  public static ObjectStore createUnrestrictedStore(Map<String, String> variables) {
    return createStore(variables, () -> S3Settings.fromVariables(variables));
  }

  static ObjectStore createStore(Map<String, String> variables, Supplier<S3Settings> settings) {
    ObjectStore localStore = new LocalObjectStore();
    return new InterceptingObjectStore() {
      private volatile @Nullable ObjectStore s3Store;

      @Override
      protected <T> T intercept(
          Operation operation, Location location, Function<ObjectStore, T> request) {
        if (location.isCatalogTable()) {
          throw StagewriteException.ofInvalidInput(
              "%s is a table of a catalog; expected an s3:// or local location", location);
        }
        if (location.isLocal()) {
          return request.apply(localStore);
        }
        ObjectStore store = s3Store;
        return request.apply(store == null ? createDefaultStore() : store);
      }

      @Override
      protected @Nullable ObjectStore findPlacementStore(Location location) {
        return location.isLocal() ? null : s3Store;
      }

      // Created on first use, so that a local job needs no S3 settings.
      private synchronized ObjectStore createDefaultStore() {
        if (s3Store == null) {
          s3Store = createS3Store(variables, settings.get());
        }
        return s3Store;
      }
    };
  }

  static ObjectStore createS3Store(Map<String, String> variables, S3Settings settings) {
    SdkOptions options = SdkOptions.fromVariables(variables);
    boolean isBundledStore =
        S3Settings.findVariable(variables, "STAGEWRITE_S3_ENDPOINTS").isPresent()
            && !settings.endpoints().stream().allMatch(S3Settings::isAws)
            && options.equals(SdkOptions.DEFAULT);
    return new ConditionCheckingObjectStore(
        isBundledStore ? new S3ObjectStore(settings) : new SdkObjectStore(settings, options));
  }
}
