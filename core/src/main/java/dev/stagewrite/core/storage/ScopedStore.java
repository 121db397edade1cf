package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The store of one job or request. It refuses what its user may not access, which also covers the
 * files that manifests, views, checks or links name. It sends the requests for a catalog table's
 * files with what the catalog has granted to that job.
 */
public final class ScopedStore extends DelegatingObjectStore {
  /** The directories of the catalog tables that one job has loaded. */
  public interface Grants {
    /** Returns the table whose rights apply to {@code location}, which has no link. */
    @Nullable Location findTable(Location location);

    /** Returns the client for a request; null if the process's own settings apply. */
    @Nullable ObjectStore findClient(Operation operation, Location location);
  }

  private final @Nullable UserRights rights;
  private final @Nullable Grants grants;

  private ScopedStore(ObjectStore base, @Nullable UserRights rights, @Nullable Grants grants) {
    super(base);
    this.rights = rights;
    this.grants = grants;
  }

  /** Returns {@code store} if it has a scope, and otherwise an unrestricted view of it. */
  public static ScopedStore of(ObjectStore store) {
    return store instanceof ScopedStore scoped ? scoped : new ScopedStore(store, null, null);
  }

  /** Returns the rights of the user; null for an administrator. */
  public @Nullable UserRights getRights() {
    return rights;
  }

  /** Returns a copy with other rights; null is for an administrator. */
  public ScopedStore withRights(@Nullable UserRights newRights) {
    return new ScopedStore(delegate, newRights, grants);
  }

  /** Returns a copy with other grants. */
  public ScopedStore withGrants(Grants newGrants) {
    return new ScopedStore(delegate, rights, newGrants);
  }

  /** Returns a copy that sends the requests without a grant to {@code newBase}. */
  public ScopedStore withBase(ObjectStore newBase) {
    return new ScopedStore(newBase, rights, grants);
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    checkAccess(
        location,
        switch (operation) {
          case GET, HEAD, READ_RANGE, LIST, LIST_UPLOADS, GET_STALENESS -> false;
          case PUT, DELETE, ABORT_UPLOAD -> true;
        });
    ObjectStore client = grants == null ? null : grants.findClient(operation, location);
    return request.apply(client == null ? delegate : client);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    locations.forEach(location -> checkAccess(location, /* isWrite= */ true));
    return super.deleteObjects(locations);
  }

  @Override
  public void checkReadable(Location location) {
    checkAccess(location, /* isWrite= */ false);
  }

  private void checkAccess(Location location, boolean isWrite) {
    if (rights == null) {
      return;
    }
    Location target = location.resolveLinks();
    if (rights.hasAccess(location, target, target, isWrite)) {
      return;
    }
    Location table = grants == null ? null : grants.findTable(target);
    if (table == null || !rights.hasAccess(location, target, table, isWrite)) {
      throw rights.describeRefusal(location, isWrite);
    }
  }
}
