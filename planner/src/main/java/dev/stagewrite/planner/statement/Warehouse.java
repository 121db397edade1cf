package dev.stagewrite.planner.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.Tombstone;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Maps names to locations. {@code a.t} is {@code WAREHOUSE/a/t}, the namespace {@code default} is
 * the warehouse itself, and {@code c.a.t} is a table of the configured catalog {@code c}.
 */
public record Warehouse(Environment environment) {

  /** The namespace of a name without one. */
  public static final String DEFAULT_NAMESPACE = "default";

  /** Returns the location of the table {@code name}, which need not exist. */
  public Location locateTable(QualifiedName name) {
    if (isInCatalog(name)) {
      return locateInCatalog(name);
    }
    return locatePath(name, name.parts().subList(0, name.parts().size() - 1))
        .resolve(checkPart(name, name.getName()));
  }

  /** Returns the location of the namespace {@code name}, if that is in a catalog. */
  public static Optional<Location> findCatalogNamespace(QualifiedName name) {
    return name.parts().size() > 1 && !name.parts().get(0).equals(DEFAULT_NAMESPACE)
        ? Optional.of(locateInCatalog(name))
        : Optional.empty();
  }

  private static Location locateInCatalog(QualifiedName name) {
    name.parts().forEach(part -> checkPart(name, part));
    return new Location("iceberg://" + String.join("/", name.parts()));
  }

  /** Returns the prefix of the namespace {@code name} of the warehouse. */
  public Location locateNamespace(QualifiedName name) {
    if (findCatalogNamespace(name).isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Namespace %s is in a catalog; use one of the catalog's engines to create it", name);
    }
    return locatePath(name, name.parts());
  }

  /** Returns the key of the record of a view or macro. */
  public Location locateDefinition(ObjectKind kind, QualifiedName name) {
    if (isInCatalog(name)) {
      throw StagewriteException.ofInvalidInput(
          "%s %s must be in the warehouse, and so be named NAMESPACE.NAME", formatKind(kind), name);
    }
    return locateDefinitions(
            kind, locatePath(name, name.parts().subList(0, name.parts().size() - 1)))
        .resolve(checkPart(name, name.getName()));
  }

  /** Returns the prefix of the views or macros of the namespace at {@code namespace}. */
  public static Location locateDefinitions(ObjectKind kind, Location namespace) {
    return namespace.resolve(kind == ObjectKind.VIEW ? "_views" : "_macros");
  }

  /** Returns the text of a view or macro. */
  public Optional<String> findDefinition(ObjectKind kind, QualifiedName name) {
    return isInCatalog(name) ? Optional.empty() : findDefinition(locateDefinition(kind, name));
  }

  /** Returns the text of the view or macro whose record is at {@code location}. */
  public Optional<String> findDefinition(Location location) {
    return Definition.FORMAT.findRecord(environment.store(), location).map(Definition::sql);
  }

  /** Returns whether there is a table at {@code location}. It parses no metadata file. */
  public boolean hasTable(Location location) {
    return location.isCatalogTable()
        ? environment.openScope().findCatalogTable(location).isPresent()
        : Tombstone.hasLivePointer(environment.store(), new TableLayout(location));
  }

  /** Returns the error for a name that no object of {@code kind} has. */
  public StagewriteException describeAbsence(ObjectKind kind, QualifiedName name) {
    if (kind == ObjectKind.TABLE && findDefinition(ObjectKind.VIEW, name).isPresent()) {
      return StagewriteException.ofInvalidInput("%s is a view, and not a table", name);
    }
    return StagewriteException.ofInvalidInput(
        "%s %s does not exist at %s",
        formatKind(kind),
        name,
        kind == ObjectKind.TABLE ? locateTable(name) : locateDefinition(kind, name));
  }

  /** Returns the word for {@code kind} at the start of a message. */
  public static String formatKind(ObjectKind kind) {
    return kind.name().charAt(0) + kind.name().substring(1).toLowerCase(Locale.ROOT);
  }

  static boolean isInCatalog(QualifiedName name) {
    return name.parts().size() > 2 && !name.parts().get(0).equals(DEFAULT_NAMESPACE);
  }

  private Location locatePath(QualifiedName name, List<String> namespace) {
    Location location = environment.warehouse();
    if (location == null) {
      throw StagewriteException.ofInvalidInput(
          "The name %s needs a warehouse. Pass --warehouse LOCATION, or set %s",
          name, Environment.WAREHOUSE_VARIABLE);
    }
    for (String part :
        namespace.subList(namespace.indexOf(DEFAULT_NAMESPACE) == 0 ? 1 : 0, namespace.size())) {
      location = location.resolve(checkPart(name, part));
    }
    return location;
  }

  /** A part is one key segment, so that it cannot leave the warehouse or reach its own records. */
  public static boolean isValidPart(String part) {
    return part.matches("[^_./\\\\\\p{Cntrl}][^/\\\\\\p{Cntrl}]*");
  }

  private static String checkPart(QualifiedName name, String part) {
    if (!isValidPart(part)) {
      throw StagewriteException.ofInvalidInput(
          "The name %s is invalid: a part must not start with an underscore or a dot, or contain a slash, a backslash or a control character",
          name);
    }
    return part;
  }
}
