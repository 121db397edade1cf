package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a location at which readers could not use a new table. */
public final class NewTableChecker {
  private static final Logger LOGGER = LoggerFactory.getLogger(NewTableChecker.class);

  /** The search for a table below the location stops after this many prefixes. */
  private static final int SEARCHED_PREFIX_LIMIT = 256;

  private NewTableChecker() {}

  /**
   * Refuses a location that readers cannot parse, that is inside another table, that is a namespace
   * of tables, or that holds another engine's table. A catalog shows nothing below a table. It
   * fails if the store does, because a failed listing does not show that the location is empty.
   */
  public static void checkLocation(Table table) {
    checkName(table.getLocation());
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            List.<Runnable>of(
                () -> checkAncestors(table),
                () -> checkDescendants(table),
                () -> checkOwner(table)),
            Runnable::run);
  }

  /** A job or copy creates a state before any metadata file. */
  private static void checkOwner(Table table) {
    TableLayout layout = table.getLayout();
    ObjectStore store = table.getStore();
    Optional<Location> foreignFile =
        listMetadataFiles(table).stream()
            .flatMap(
                location ->
                    store.getObject(location).map(file -> Map.entry(location, file)).stream())
            .findFirst()
            .filter(file -> !MetadataChecksum.hasChecksum(file.getValue().content()))
            .map(Map.Entry::getKey)
            .filter(location -> !hasPrefixes(store, layout.getStatesPrefix()));
    if (foreignFile.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Cannot create table %s: that location has %s and no job states, so it holds another engine's table. Use another location, or name the table as iceberg://CATALOG/NAMESPACE/TABLE",
          table.getLocation(), foreignFile.get());
    }
  }

  /** Returns the metadata files on the pages before the first one that is denied. */
  private static List<Location> listMetadataFiles(Table table) {
    List<Location> files = new ArrayList<>();
    return callIfPermitted(
        () -> {
          table
              .getStore()
              .forEachPage(
                  table.getLayout().getMetadataPrefix(),
                  ObjectStore.Depth.CHILDREN,
                  page ->
                      page.objects().stream()
                          .map(ObjectInfo::location)
                          .filter(location -> location.getName().endsWith(".metadata.json"))
                          .forEach(files::add));
          return files;
        },
        files);
  }

  /** A page can be empty although a later one is not. */
  private static boolean hasPrefixes(ObjectStore store, Location parent) {
    ListPage page = store.listPage(parent, ObjectStore.Depth.CHILDREN, null);
    while (page.prefixes().isEmpty() && page.nextToken() != null) {
      page = store.listPage(parent, ObjectStore.Depth.CHILDREN, page.nextToken());
    }
    return !page.prefixes().isEmpty();
  }

  private static void checkAncestors(Table table) {
    findTable(table, table.getLocation().listAncestors())
        .ifPresent(
            other -> {
              throw StagewriteException.ofInvalidInput(
                  "Cannot create table %s inside table %s", table.getLocation(), other);
            });
  }

  private static void checkDescendants(Table table) {
    TableLayout layout = table.getLayout();
    List<Location> parents = List.of(table.getLocation());
    for (int remainingCount = SEARCHED_PREFIX_LIMIT; remainingCount > 0 && !parents.isEmpty(); ) {
      List<Location> children =
          table
              .getEnvironment()
              .parallelism()
              .map(
                  parents,
                  parent ->
                      callIfPermitted(
                          () ->
                              table
                                  .getStore()
                                  .listPage(parent, ObjectStore.Depth.CHILDREN, null)
                                  .prefixes(),
                          List.<Location>of()))
              .stream()
              .flatMap(List::stream)
              .filter(child -> !child.getName().startsWith("_"))
              .limit(remainingCount)
              .toList();
      findTable(table, children)
          .ifPresent(
              other -> {
                throw StagewriteException.ofInvalidInput(
                    "Cannot create table %s: that location is a namespace, which contains table %s",
                    table.getLocation(), other);
              });
      remainingCount -= children.size();
      parents =
          children.stream()
              .filter(
                  child ->
                      !child.equals(layout.getDataPrefix())
                          && !child.equals(layout.getMetadataPrefix()))
              .toList();
    }
  }

  private static Optional<Location> findTable(Table table, List<Location> locations) {
    return table
        .getEnvironment()
        .parallelism()
        .map(
            locations,
            location ->
                callIfPermitted(
                    () ->
                        table
                            .getStore()
                            .getObject(new TableLayout(location).getPointer())
                            .map(pointer -> location),
                    Optional.<Location>empty()))
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  /** A writer needs no access outside its table. */
  private static <T> T callIfPermitted(Supplier<T> request, T defaultValue) {
    try {
      return request.get();
    } catch (StagewriteException e) {
      if (!e.getCode().isConclusive()) {
        throw e;
      }
      LOGGER.debug("The check for nested tables is incomplete: {}", e.getMessage());
      return defaultValue;
    }
  }

  private static void checkName(Location location) {
    if (location.uri().contains("#") || location.uri().contains("?")) {
      throw StagewriteException.ofInvalidInput(
          "Table location %s contains '#' or '?', which pyiceberg and other readers take for the start of a URI fragment or query",
          location);
    }
  }
}
