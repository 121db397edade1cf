package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The keys of a table. docs/formats.md describes them.
 *
 * @param root the parent of the states, plans, records and exchange data
 * @param filePrefixOfDirectory returns the prefix for {@code data} or {@code metadata}
 */
public record TableLayout(Location root, Function<String, Location> filePrefixOfDirectory) {
  /** Starts the id of each job that only reads the table. */
  public static final String INSPECTION_JOB_PREFIX = "stagewrite-inspection-";

  /** Until a first copy has a pointer, an ABORTED state with this id marks it as a table. */
  public static final String COPY_MARKER_JOB_ID = INSPECTION_JOB_PREFIX + "copy";

  /** The attachment in which a query job records its inputs. It outlives a committed plan. */
  public static final String INVENTORY_NAME = "inventory";

  private static final String METADATA_SUFFIX = ".metadata.json";
  private static final Pattern JOB_ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** Creates the layout of a table that has everything below its location. */
  public TableLayout(Location root) {
    this(root, root::resolve);
  }

  /** Returns whether {@code text} is a valid job id. */
  public static boolean isJobId(String text) {
    return JOB_ID_PATTERN.matcher(text).matches()
        && !text.equals("version-hint.text")
        && !text.endsWith(METADATA_SUFFIX);
  }

  /** Refuses a job id that is not one safe key segment. */
  public static void checkJobId(String jobId) {
    if (!isJobId(jobId)) {
      throw StagewriteException.ofInvalidInput(
          "Job id '%s' is invalid: expected 1 to 128 letters, digits, dots, hyphens or underscores, starting with a letter or digit, and not the name of a metadata file",
          jobId);
    }
  }

  /** Returns whether {@code location} is the table's root, possibly through a symbolic link. */
  public boolean isRoot(Location location) {
    try {
      return location.equals(root)
          || (location.isLocal()
              && root.isLocal()
              && Files.isSameFile(location.toPath(), root.toPath()));
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Location getMetadataPrefix() {
    return filePrefixOfDirectory.apply("metadata");
  }

  public Location getDataPrefix() {
    return filePrefixOfDirectory.apply("data");
  }

  public Location getJobsPrefix() {
    return root.resolve("_jobs");
  }

  /**
   * Returns the prefix of the job states. They are never deleted, so they are kept apart from what
   * cleanup lists.
   */
  public Location getStatesPrefix() {
    return root.resolve("_states");
  }

  public Location getPointer() {
    return getMetadataPrefix().resolve("version-hint.text");
  }

  /** Returns the metadata file that a pointer value names. */
  public Location getMetadataFile(String pointerValue) {
    return getMetadataPrefix().resolve(pointerValue + METADATA_SUFFIX);
  }

  /** Returns the pointer value that names {@code location}, or empty if it is no metadata file. */
  public Optional<String> findPointerValue(Location location) {
    return getMetadataPrefix()
        .relativize(location)
        .filter(path -> path.endsWith(METADATA_SUFFIX))
        .map(path -> path.substring(0, path.length() - METADATA_SUFFIX.length()))
        .filter(value -> TableHead.parseNumber(value).isPresent());
  }

  /** Returns the key of the object that exists while the table is being dropped (rule 27). */
  public Location getDropMarker() {
    return root.resolve("_dropping");
  }

  /** Returns the key of the {@link Tombstone}. */
  public Location getTombstone() {
    return root.resolve("_dropped");
  }

  public Location getPointerRecordPrefix() {
    return root.resolve("_pointers");
  }

  /** Returns the prefix of the second copies of expired jobs' states. */
  public Location getExpiredStatesPrefix() {
    return getPointerRecordPrefix().resolve("jobs");
  }

  /** Returns the key of the second copy of an expired job's state. */
  public Location getExpiredState(String jobId) {
    return getExpiredStatesPrefix().resolve(jobId + ".state");
  }

  /** Returns the key of the record of the pointer update with {@code number}. */
  public Location getPointerRecord(long number) {
    return getPointerRecordPrefix().resolve(String.valueOf(number));
  }

  /**
   * Returns the path below its table of a data file, manifest or manifest list. It does not depend
   * on the root in {@code uri}, which differs if the writer used a symbolic link.
   */
  public static String getRelativePath(String uri) {
    int start = uri.length();
    boolean isInDataPrefix = uri.endsWith(".parquet") || uri.endsWith(DeletionVector.FILE_SUFFIX);
    for (int segmentCount = isInDataPrefix ? 4 : 3; segmentCount > 0; segmentCount--) {
      start = uri.lastIndexOf('/', start - 1);
    }
    return uri.substring(start + 1);
  }

  /** Returns the id of the job that wrote a data file, manifest or manifest list. */
  public static String getJobIdOfFile(String uri) {
    String[] segments = getRelativePath(uri).split("/", 3);
    return segments.length == 3 ? segments[1] : "";
  }

  /** Returns the prefix of a job's manifests and manifest lists. */
  public Location getManifestPrefix(String jobId) {
    return getMetadataPrefix().resolve(jobId);
  }

  /** Returns the prefix of exchange data, which has one child for each job. */
  public Location getExchangePrefix() {
    return root.resolve("_exchange");
  }

  /** Returns the prefix of a job's plans and records. */
  public Location getJobPrefix(String jobId) {
    return getJobsPrefix().resolve(jobId);
  }

  /** Returns the key of a job's state. */
  public Location getJobState(String jobId) {
    return getStatesPrefix().resolve(jobId + "/state");
  }

  /** Returns the prefix of one plan of a job. */
  public Location getPlanPrefix(String jobId, String planId) {
    return getJobPrefix(jobId).resolve("plans/" + planId);
  }

  /** Returns the key of a file that is stored with the plan at {@code planPrefix}. */
  public static Location getAttachment(Location planPrefix, String name) {
    return planPrefix.resolve("attachment-" + name);
  }

  /** Returns the key of the inventory of a plan's inputs. */
  public Location getInventory(String jobId, String planId) {
    return getAttachment(getPlanPrefix(jobId, planId), INVENTORY_NAME);
  }

  /** Returns the key to which cleanup moves the inventory of a job whose version has expired. */
  public Location getExpiredInventory(String jobId, String planId) {
    return getStatesPrefix().resolve(jobId + "/" + INVENTORY_NAME + "-" + planId);
  }

  /** Returns the prefix of a job's stage records. */
  public Location getStageRecordPrefix(String jobId) {
    return getJobPrefix(jobId).resolve("stages");
  }

  /** Returns the key of a job's profile. */
  public Location getProfile(String jobId) {
    return getJobPrefix(jobId).resolve("profile");
  }

  /** Returns the metadata file of a version that a job's checks read. */
  public Location getProposal(String jobId, String uuid) {
    return getJobPrefix(jobId).resolve("proposals").resolve(uuid + ".json");
  }

  /** Returns whether a job only reads the table, for a check, a query or a verification. */
  public static boolean isInspection(String jobId) {
    return jobId.startsWith(INSPECTION_JOB_PREFIX);
  }
}
