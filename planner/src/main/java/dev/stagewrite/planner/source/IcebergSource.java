package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.StoreFileIo;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/** One snapshot of an Iceberg table. It reads manifests only: no footer and no listing. */
public final class IcebergSource implements InputSource {
  private static final int MAXIMUM_FORMAT_VERSION = 3;
  private static final List<String> MANIFEST_COLUMNS =
      List.of(
          "file_path",
          "file_format",
          "file_size_in_bytes",
          "record_count",
          "partition",
          "split_offsets",
          "key_metadata");

  private static final List<String> FILTERED_MANIFEST_COLUMNS =
      Stream.concat(
              MANIFEST_COLUMNS.stream(),
              Stream.of("null_value_counts", "lower_bounds", "upper_bounds"))
          .toList();

  private final Environment environment;
  private final String name;
  private final Location location;
  private final TableMetadata metadata;
  private final @Nullable Snapshot snapshot;
  private final Schema schema;
  private final List<Column> columns;
  private final FileIO fileIo;
  private final BucketIndex bucketIndex = new BucketIndex();
  private final IntegerBounds integerBounds;
  private final SnapshotManifests snapshotManifests;
  private final List<ManifestFile> manifests;
  private final @Nullable IcebergDeletes deletes;

  /** The planner and the inventory ask for the same filters, and each pass reads the manifests. */
  private final Map<List<InputFilter>, PinnedInput> inputsByFilters = new ConcurrentHashMap<>();

  private record SequencedFile(long sequenceNumber, InputFile file) {}

  /**
   * Opens a snapshot, which is null for a table that never had one. The current snapshot is read
   * with the current schema, and any other with its own.
   */
  public IcebergSource(
      Environment environment,
      String name,
      Location location,
      TableMetadata metadata,
      @Nullable Snapshot snapshot) {
    this(environment, name, location, metadata, snapshot, getSchema(metadata, snapshot));
  }

  /** Opens a snapshot with {@code schema}. */
  public IcebergSource(
      Environment environment,
      String name,
      Location location,
      TableMetadata metadata,
      @Nullable Snapshot snapshot,
      Schema schema) {
    this.environment = environment;
    this.name = name;
    this.location = location;
    this.metadata = metadata;
    if (metadata.formatVersion() > MAXIMUM_FORMAT_VERSION) {
      throw StagewriteException.ofInvalidInput(
          "Table %s has Iceberg format version %d; versions 1 to %d are supported",
          location, metadata.formatVersion(), MAXIMUM_FORMAT_VERSION);
    }
    this.schema = schema;
    this.snapshot = snapshot;
    integerBounds = new IntegerBounds(schema.columns());
    columns = IcebergTypes.toColumns(schema);
    if (columns.stream().map(column -> SqlTypes.foldName(column.name())).distinct().count()
        < columns.size()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s has columns whose names differ only in case", location);
    }
    fileIo = new StoreFileIo(environment.store());
    snapshotManifests = new SnapshotManifests(environment, metadata, snapshot, fileIo);
    manifests = snapshotManifests.getDataManifests();
    deletes =
        snapshot != null && snapshotManifests.hasDeleteFiles()
            ? new IcebergDeletes(metadata, snapshot, fileIo)
            : null;
  }

  /** Returns the schema with which a snapshot is read. */
  public static Schema getSchema(TableMetadata metadata, @Nullable Snapshot snapshot) {
    return snapshot == null || snapshot.equals(metadata.currentSnapshot())
        ? metadata.schema()
        : metadata.schemasById().getOrDefault(snapshot.schemaId(), metadata.schema());
  }

  @Override
  public List<Column> getColumns() {
    return columns;
  }

  @Override
  public long sumSizeBytes() {
    Long total = snapshotManifests.findTotal(SnapshotSummary.TOTAL_FILE_SIZE_PROP);
    return total != null ? total : pinInput(List.of()).sumSizeBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    List<Collection<String>> namesOfSpecs =
        manifests.stream()
            .map(ManifestFile::partitionSpecId)
            .distinct()
            .map(id -> findIdentityColumns(metadata.spec(id)).values())
            .toList();
    // 0.0 and -0.0 are one key in SQL and two partitions.
    return columns.stream()
        .filter(column -> !column.type().isFloatingPoint())
        .map(Column::name)
        .filter(
            column ->
                !namesOfSpecs.isEmpty()
                    && namesOfSpecs.stream().allMatch(names -> names.contains(column)))
        .toList();
  }

  /**
   * Returns the full name of the source of each identity field, by its index in the partition
   * tuple.
   */
  private Map<Integer, String> findIdentityColumns(PartitionSpec spec) {
    Map<Integer, String> names = new HashMap<>();
    for (int index = 0; index < spec.fields().size(); index++) {
      PartitionField field = spec.fields().get(index);
      String source = schema.findColumnName(field.sourceId());
      if (source != null && field.transform().isIdentity()) {
        names.put(index, source);
      }
    }
    return names;
  }

  @Override
  public Optional<FileBucket> findBucket(InputFile file, String column) {
    return bucketIndex.findBucket(file.location(), schema.asStruct().field(column).fieldId());
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return table.isSameTable(metadata);
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return inputsByFilters.computeIfAbsent(List.copyOf(filters), this::readInput);
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  /**
   * Returns the snapshots after {@code previousId} up to this one, oldest first; none unless the
   * retained snapshots show that it is an ancestor.
   */
  public List<Snapshot> listSuccessors(long previousId) {
    Deque<Snapshot> successors = new ArrayDeque<>();
    if (snapshot != null && snapshot.snapshotId() != previousId) {
      for (Snapshot ancestor :
          SnapshotUtil.ancestorsOf(snapshot.snapshotId(), metadata::snapshot)) {
        successors.addFirst(ancestor);
        if (Objects.equals(ancestor.parentId(), previousId)) {
          return List.copyOf(successors);
        }
      }
    }
    return List.of();
  }

  /** Opens another snapshot of the table with the same schema. */
  IcebergSource openSnapshot(Snapshot other) {
    return new IcebergSource(environment, name, location, metadata, other, schema);
  }

  public @Nullable Long getSnapshotId() {
    return snapshot == null ? null : snapshot.snapshotId();
  }

  int getSchemaId() {
    return schema.schemaId();
  }

  private PinnedInput readInput(List<InputFilter> filters) {
    RowPredicate predicate = RowPredicate.parseFilters(filters, columns);
    Expression filter = IcebergFilters.toExpression(predicate, schema, metadata.specs());
    Map<Integer, PartitionSpec> specs = new HashMap<>();
    manifests.forEach(
        manifest ->
            specs.computeIfAbsent(
                manifest.partitionSpecId(),
                id -> metadata.spec(id).toUnbound().bind(schema, true)));
    List<InputFile> files =
        environment
            .parallelism()
            .map(manifests, manifest -> readManifest(manifest, specs, predicate, filter))
            .stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(SequencedFile::sequenceNumber))
            .map(SequencedFile::file)
            .toList();
    return new PinnedInput(
        name,
        columns,
        files,
        filters,
        FieldMapping.of(
            schema,
            IcebergNameMapping.readColumnIds(metadata, schema),
            findNestedPartitionIds(specs.values()),
            deletes == null ? Map.of() : deletes.getEqualitySchemas()),
        location.isCatalogTable()
                && (environment.getRights() != null
                    || environment.catalogs().hasCredentials(location))
            ? location
            : null);
  }

  @Override
  public Function<Location, ValueRange> readIntegerRanges(String columnName) {
    Types.NestedField field = schema.asStruct().field(columnName);
    IntegerBounds bounds =
        integerBounds.hasColumn(field) ? integerBounds : new IntegerBounds(List.of(field));
    environment
        .parallelism()
        .forEach(
            manifests.stream().filter(manifest -> !bounds.hasManifest(manifest)).toList(),
            manifest -> {
              snapshotManifests.readDataFiles(
                  manifest,
                  metadata.specsById(),
                  FILTERED_MANIFEST_COLUMNS,
                  (file, crc32c) -> bounds.addFile(parseLocation(file.location()), file));
              bounds.addManifest(manifest);
            });
    return file -> bounds.getRange(file, field);
  }

  private Map<String, Integer> findNestedPartitionIds(Collection<PartitionSpec> specs) {
    Map<String, Integer> ids = new TreeMap<>();
    specs.stream()
        .flatMap(spec -> findIdentityColumns(spec).values().stream())
        .filter(column -> schema.asStruct().field(column) == null)
        .forEach(column -> ids.put(column, schema.findField(column).fieldId()));
    return ids;
  }

  private List<SequencedFile> readManifest(
      ManifestFile manifest,
      Map<Integer, PartitionSpec> specs,
      RowPredicate predicate,
      Expression filter) {
    PartitionSpec spec = requireNonNull(specs.get(manifest.partitionSpecId()));
    List<SequencedFile> files = new ArrayList<>();
    if (!ManifestEvaluator.forRowFilter(filter, spec, true).eval(manifest)) {
      return files;
    }
    Map<Integer, String> identityColumns = findIdentityColumns(spec);
    BiConsumer<Location, StructLike> bucketRecorder = bucketIndex.createRecorder(spec);
    Evaluator partitionEvaluator =
        new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(filter));
    boolean isFiltered = filter.op() != Expression.Operation.TRUE;
    InclusiveMetricsEvaluator metricsEvaluator = new InclusiveMetricsEvaluator(schema, filter);
    snapshotManifests.readDataFiles(
        manifest,
        specs,
        isFiltered ? FILTERED_MANIFEST_COLUMNS : MANIFEST_COLUMNS,
        (file, crc32c) -> {
          Location fileLocation = parseLocation(file.location());
          if (isFiltered) {
            integerBounds.addFile(fileLocation, file);
          }
          boolean hasDateBounds =
              metadata.formatVersion() >= 3 && IcebergFilters.hasDateBounds(file, schema);
          if (!partitionEvaluator.eval(file.partition())
              || (!hasDateBounds && !metricsEvaluator.eval(file))
              || (isFiltered
                  && !predicate.mayMatch(
                      column ->
                          IntegerBounds.getNullRange(
                              file, schema.asStruct().field(column.name()))))) {
            return;
          }
          if (file.format() != FileFormat.PARQUET || file.keyMetadata() != null) {
            throw StagewriteException.ofInvalidInput(
                "Data file %s of table %s is not unencrypted Parquet, the only supported format",
                file.location(), location);
          }
          Map<String, @Nullable String> values =
              identityColumns.isEmpty() ? Map.of() : new TreeMap<>();
          identityColumns.forEach(
              (index, column) ->
                  values.put(
                      column,
                      IcebergTypes.formatValue(
                          schema.findType(column), file.partition().get(index, Object.class))));
          bucketRecorder.accept(fileLocation, file.partition());
          files.add(
              new SequencedFile(
                  Objects.requireNonNullElse(file.dataSequenceNumber(), 0L),
                  new InputFile(
                      fileLocation,
                      file.fileSizeInBytes(),
                      null,
                      values,
                      null,
                      null,
                      Objects.requireNonNullElse(file.splitOffsets(), List.of()),
                      null,
                      deletes == null ? null : deletes.findDeletes(file.location()),
                      crc32c,
                      null)));
        });
    if (isFiltered) {
      integerBounds.addManifest(manifest);
    }
    return files;
  }

  /**
   * Most paths are already normalized, and parsing 250,000 of them would take longer than reading
   * the manifests.
   */
  private static Location parseLocation(String path) {
    boolean isNormalized =
        path.startsWith("s3://")
            || (path.startsWith("file:///")
                && path.indexOf("//", "file://".length()) < 0
                && !path.contains("/."));
    return isNormalized ? new Location(path) : Location.parse(path);
  }
}
