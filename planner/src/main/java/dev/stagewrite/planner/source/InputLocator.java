package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.FieldIdChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.core.table.TableLayout;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** Decides what the locations of an input are: one Iceberg table, or files. Thread-safe. */
public final class InputLocator {
  private static final Pattern METADATA_PATTERN =
      Pattern.compile(".*\\.metadata\\.json(\\.gz)?", Pattern.DOTALL);

  private final Environment environment;
  private final long startNanos;
  private final Map<Map.Entry<String, List<Location>>, Supplier<Supplier<Content>>> startedInputs;
  private final UnaryOperator<TableMetadata> selectMetadata;

  /** The metadata of an Iceberg table, or else a listing with at least one file or problem. */
  record Content(@Nullable TableMetadata metadata, FileListing listing) {}

  /** What one location is: a table, else a file, else a prefix. */
  private record Probe(
      Optional<ObjectInfo> file,
      Optional<Supplier<TableMetadata>> metadata,
      Supplier<Duration> staleness) {}

  /** The staleness bound of listings counts from this call. */
  public InputLocator(Environment environment) {
    this.environment = environment.openScope();
    this.startNanos = System.nanoTime();
    this.startedInputs = new ConcurrentHashMap<>();
    this.selectMetadata = UnaryOperator.identity();
  }

  private InputLocator(InputLocator original, TableIdentity outputTable) {
    this.environment = original.environment;
    this.startNanos = original.startNanos;
    this.startedInputs = original.startedInputs;
    this.selectMetadata = outputTable::limitToBase;
  }

  /** Returns a view of this locator that finds no version of {@code outputTable} after its base. */
  public InputLocator withOutputTable(TableIdentity outputTable) {
    return new InputLocator(this, outputTable);
  }

  /**
   * Starts to probe and list inputs in the background. A table's version is read only when its
   * input is opened, because a job that reads its own table must do so after it has read its base
   * version.
   */
  public void startProbing(Map<String, List<Location>> locationsByName) {
    locationsByName.forEach(
        (name, locations) ->
            startedInputs.put(
                Map.entry(name, locations),
                environment.parallelism().startTask(() -> probeInput(name, locations))));
  }

  /** Returns the metadata of the input {@code name} at {@code location}, if it is a table. */
  public Optional<TableMetadata> findMetadata(String name, Location location) {
    return Optional.ofNullable(locateInput(name, List.of(location)).metadata());
  }

  Content locateInput(String name, List<Location> givenLocations) {
    Supplier<Supplier<Content>> started = startedInputs.remove(Map.entry(name, givenLocations));
    Content content = (started != null ? started.get() : probeInput(name, givenLocations)).get();
    TableMetadata metadata = content.metadata();
    return metadata == null
        ? content
        : new Content(selectMetadata.apply(metadata), FileListing.EMPTY);
  }

  private Supplier<Content> probeInput(String name, List<Location> givenLocations) {
    List<Location> locations = givenLocations.stream().map(Location::removeTrailingSlash).toList();
    List<Probe> probes =
        environment.parallelism().map(givenLocations, given -> probeLocation(name, given));
    List<ObjectInfo> files = new ArrayList<>();
    List<FileListing.Problem> problems = new ArrayList<>();
    for (int index = 0; index < locations.size(); index++) {
      Location location = locations.get(index);
      Probe probe = probes.get(index);
      Optional<Supplier<TableMetadata>> metadata = probe.metadata();
      if (metadata.isPresent()) {
        if (locations.size() > 1) {
          throw StagewriteException.ofInvalidInput(
              "Input '%s' combines the Iceberg table %s with other locations; give the table an input of its own",
              name, location);
        }
        return () -> new Content(metadata.get().get(), FileListing.EMPTY);
      }
      Location given = givenLocations.get(index);
      FileListing listing =
          probe
              .file()
              .map(file -> new FileListing(List.of(file), List.of()))
              .orElseGet(() -> listFiles(name, given, probe.staleness()));
      files.addAll(listing.files());
      problems.addAll(listing.problems());
    }
    InputListing.checkDistinct(name, files);
    files.stream()
        .filter(file -> file.sizeBytes() == 0)
        .forEach(file -> problems.add(describeEmptyFile(name, file.location())));
    files.removeIf(file -> file.sizeBytes() == 0);
    return () -> new Content(null, new FileListing(List.copyOf(files), List.copyOf(problems)));
  }

  private Probe probeLocation(String name, Location given) {
    Location location = given.removeTrailingSlash();
    ObjectStore store = environment.store();
    if (location.isCatalogTable()) {
      return new Probe(
          Optional.empty(),
          Optional.of(() -> loadCatalogTable(name, location)),
          () -> Duration.ZERO);
    }
    boolean isProbablyPrefix = !location.isLocal() && !location.getName().contains(".");
    Supplier<Optional<Supplier<TableMetadata>>> table =
        startRequest(isProbablyPrefix, () -> findMetadata(location));
    Supplier<Duration> staleness =
        startRequest(
            isProbablyPrefix,
            () ->
                store
                    .findListingStaleness(location)
                    .orElseThrow(() -> createUnknownStalenessException(name, location)));
    Optional<ObjectInfo> file =
        given.equals(location)
            ? store
                .headObject(location)
                .filter(object -> object.sizeBytes() > 0 || !isDirectoryMarker(location, staleness))
            : Optional.empty();
    return new Probe(
        file,
        file.isEmpty()
            ? table.get()
            : Optional.of(location)
                .filter(InputLocator::isMetadata)
                .map(metadataFile -> () -> readMetadata(metadataFile)),
        staleness);
  }

  private static StagewriteException createUnknownStalenessException(String name, Location prefix) {
    return StagewriteException.ofInvalidInput(
        "Input '%s' at %s is no table or file, and a listing of it could omit files, because the store does not state how long its listings lag. Set %s where the job is planned, to 0 if the store's listings are strongly consistent, or name the files to read",
        name, prefix, S3Settings.LISTING_STALENESS_VARIABLE);
  }

  private TableMetadata loadCatalogTable(String name, Location location) {
    TableMetadata metadata =
        environment
            .findCatalogTable(location)
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "Input '%s' is the table %s, which its catalog does not have",
                        name, location))
            .tableMetadata();
    FieldIdChecker.checkFieldIds(environment.store(), location, metadata);
    return metadata;
  }

  /** Returns the result of {@code request}, which starts at once if {@code isEager}. */
  private <T> Supplier<T> startRequest(boolean isEager, Supplier<T> request) {
    return isEager ? environment.parallelism().startTask(request) : request;
  }

  /** Some tools mark a prefix with an empty object of its name. */
  private boolean isDirectoryMarker(Location location, Supplier<Duration> staleness) {
    waitForListing(staleness.get());
    return TableDirectories.findObject(environment.store(), location, path -> true).isPresent();
  }

  /** A listing before the staleness bound has passed could silently omit input. */
  private void waitForListing(Duration staleness) {
    environment.sleeper().sleep(staleness.minusNanos(System.nanoTime() - startNanos));
  }

  private static boolean isMetadata(Location location) {
    return METADATA_PATTERN.matcher(location.uri()).matches();
  }

  private Optional<Supplier<TableMetadata>> findMetadata(Location location) {
    Table table = Table.at(environment, location);
    return environment
        .store()
        .getObject(table.getLayout().getPointer())
        .map(
            pointer -> {
              String hint = new String(pointer.content(), UTF_8);
              return () ->
                  TableHead.parseNumber(hint).isPresent()
                      ? new PointerHistory(table).loadCheckedHead().metadata()
                      : readMetadata(resolveHint(table.getLayout(), hint.strip()));
            });
  }

  /** Finds the metadata file of another writer's version hint. */
  private Location resolveHint(TableLayout layout, String hint) {
    if (!hint.matches("[0-9]{1,9}")) {
      return hint.endsWith(".metadata.json")
          ? layout.getMetadataPrefix().resolve(hint)
          : layout.getMetadataFile(hint);
    }
    // A Hadoop table commits by creating the next metadata file, and updates its hint afterwards.
    Location newest = layout.getMetadataFile("v" + hint);
    for (int number = Integer.parseInt(hint); ; number++) {
      Optional<Location> file =
          Stream.of("v" + number, "v" + number + ".gz")
              .map(layout::getMetadataFile)
              .filter(candidate -> isObject(candidate))
              .findFirst();
      if (file.isEmpty()) {
        return newest;
      }
      newest = file.get();
    }
  }

  private static FileListing.Problem describeEmptyFile(String name, Location file) {
    return new FileListing.Problem(
        file,
        "Input '%s' has the file %s with 0 bytes, which is truncated or still being written. Write it again, or delete it if it should have no rows"
            .formatted(name, file));
  }

  private TableMetadata readMetadata(Location location) {
    byte[] content = environment.store().readObject(location);
    if (TableMetadataParser.Codec.fromFileName(location.getName())
        == TableMetadataParser.Codec.GZIP) {
      try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
        content = input.readAllBytes();
      } catch (IOException e) {
        throw StagewriteException.ofInvalidInput(
            "Metadata file %s is corrupt: %s", location, e.getMessage());
      }
    }
    return Table.parseMetadata(location, content);
  }

  private FileListing listFiles(String name, Location given, Supplier<Duration> staleness) {
    waitForListing(staleness.get());
    Location prefix = given.removeTrailingSlash();
    FileListing listing = InputListing.listFiles(environment, name, prefix);
    if (!listing.equals(FileListing.EMPTY)) {
      return listing;
    }
    if (given.equals(prefix) && !given.isLocal() && !given.getKey().isEmpty() && isObject(given)) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Input '%s' at %s exists, but a HEAD request for it got status 404. Try again, and check any gateway before the store",
          name,
          given);
    }
    return InputGlob.parseGlob(name, given)
        .map(glob -> InputListing.listFiles(environment, name, glob.getPrefix(), glob))
        .filter(matches -> !matches.equals(FileListing.EMPTY))
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput("Input '%s' has no files at %s", name, prefix));
  }

  /** A response to HEAD has no error code, so only a GET tells absence from a gateway's 404. */
  private boolean isObject(Location location) {
    return environment.store().getBoundedObject(location, 0).isPresent();
  }
}
