package dev.stagewrite.core.simulation;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The simulated store. It shows every change to the model at the instant of the change. */
final class CheckedStore extends InterceptingObjectStore {
  private final InMemoryObjectStore objects;
  private final InMemoryObjectStore deletedObjects = new InMemoryObjectStore();
  private final TableModel model;

  CheckedStore(InMemoryObjectStore objects, TableModel model) {
    this.objects = objects;
    this.model = model;
  }

  InMemoryObjectStore getDeletedObjects() {
    return deletedObjects;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    return request.apply(objects);
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    Optional<String> etag = objects.putObject(location, payload, condition);
    if (etag.isPresent()) {
      model.checkWrite(location);
    }
    return etag;
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    for (Location location : locations) {
      objects
          .getObject(location)
          .ifPresent(
              object -> {
                model.checkDelete(location);
                deletedObjects.getObjects().put(location, object);
              });
    }
    return objects.deleteObjects(locations);
  }

  @Override
  public boolean deleteUnchangedObject(Location location, String etag) {
    return objects.headObject(location).filter(object -> object.etag().equals(etag)).isPresent()
        && deleteObjects(List.of(location)).isEmpty();
  }
}
