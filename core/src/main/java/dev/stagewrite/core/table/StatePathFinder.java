package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Searches a catalog's state location for the names under which a table has job states. */
record StatePathFinder(Environment environment, Location stateLocation) {
  /** Returns each path below the state location at which a state has {@code tableUuid}. */
  List<String> findPaths(String tableUuid) {
    return findRoots(stateLocation, tableUuid)
        .flatMap(root -> stateLocation.relativize(root).stream())
        .toList();
  }

  private Stream<Location> findRoots(Location prefix, String tableUuid) {
    TableLayout layout = new TableLayout(prefix);
    List<Location> children = listChildren(prefix);
    boolean isRoot = children.contains(layout.getStatesPrefix()) && hasState(layout, tableUuid);
    children.removeAll(
        List.of(
            layout.getStatesPrefix(),
            layout.getJobsPrefix(),
            layout.getExchangePrefix(),
            layout.getPointerRecordPrefix()));
    return Stream.concat(
        isRoot ? Stream.of(prefix) : Stream.empty(),
        children.stream().flatMap(child -> findRoots(child, tableUuid)));
  }

  /** The states are not decoded, because another table's may be damaged or of a later release. */
  private boolean hasState(TableLayout layout, String tableUuid) {
    return environment
        .parallelism()
        .map(
            listChildren(layout.getStatesPrefix()),
            job ->
                environment
                    .store()
                    .getObject(layout.getJobState(job.getName()))
                    .filter(state -> new String(state.content(), UTF_8).contains(tableUuid))
                    .isPresent())
        .contains(true);
  }

  private List<Location> listChildren(Location prefix) {
    List<Location> children = new ArrayList<>();
    environment
        .store()
        .forEachPage(prefix, ObjectStore.Depth.CHILDREN, page -> children.addAll(page.prefixes()));
    return children;
  }
}
