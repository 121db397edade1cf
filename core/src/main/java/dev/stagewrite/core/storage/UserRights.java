package dev.stagewrite.core.storage;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a named user of a cluster may access. A prefix consists of whole path segments, and has no
 * symbolic link. The right to a name in a namespace includes the view and the macro of that name.
 *
 * @param writePrefixes may also be read
 * @param home holds the user's query results and script records
 * @param hiddenPrefixes the cluster's own records, which no right but {@code home} covers
 */
public record UserRights(
    String name,
    List<Location> readPrefixes,
    List<Location> writePrefixes,
    Location home,
    List<Location> hiddenPrefixes) {
  /** A store or a gateway could resolve such a segment to a key outside the prefix. */
  private static final Pattern RELATIVE_SEGMENT = Pattern.compile("/\\.\\.?(/|$)");

  /** Plans, exchange data and the results of checks contain the rows of other tables. */
  private static final Pattern JOB_DATA_SEGMENT =
      Pattern.compile("/(_jobs|_exchange|stagewrite-inspection-[^/]*)/");

  private static final Pattern DEFINITION_SEGMENT = Pattern.compile("/_(views|macros)(?=/[^/]+$)");

  /** Copies the caller's lists. */
  public UserRights {
    readPrefixes = List.copyOf(readPrefixes);
    writePrefixes = List.copyOf(writePrefixes);
    hiddenPrefixes = List.copyOf(hiddenPrefixes);
  }

  /** Returns the name of the user of {@code rights}; null for an administrator. */
  public static @Nullable String findName(@Nullable UserRights rights) {
    return rights == null ? null : rights.name;
  }

  /** Returns whether the user may read an object, a prefix or a table. */
  public boolean canRead(Location location) {
    Location target = location.resolveLinks();
    return hasAccess(location, target, target, /* isWrite= */ false);
  }

  /** Returns whether the user may write an object, a prefix or a table. */
  public boolean canWrite(Location location) {
    Location target = location.resolveLinks();
    return hasAccess(location, target, target, /* isWrite= */ true);
  }

  /** Returns whether the user may read {@code location} or anything below it. */
  public boolean canSee(Location location) {
    Location target = location.resolveLinks();
    return canRead(location) || streamReadablePrefixes().anyMatch(target::contains);
  }

  /** Throws {@link UserAccessException} unless {@link #canWrite} holds. */
  public void checkWrite(Location location) {
    if (!canWrite(location)) {
      throw describeRefusal(location, /* isWrite= */ true);
    }
  }

  /** Returns whether these are rights of the user of {@code other} that include all of those. */
  public boolean includes(UserRights other) {
    return name.equals(other.name)
        && other.writePrefixes.stream().allMatch(prefix -> isBelow(writePrefixes.stream(), prefix))
        && other.readPrefixes.stream()
            .allMatch(prefix -> isBelow(streamReadablePrefixes(), prefix));
  }

  /**
   * Refuses a request for a job that {@code owner} opened, unless that is this user. Otherwise the
   * writes of two users who chose one job id would be published only once.
   *
   * @param owner null for an administrator
   * @param status completes "which is ..."
   */
  public void checkJobOwner(String jobId, @Nullable String owner, String status) {
    if (!name.equals(owner)) {
      throw new UserAccessException(
          "User '%s' may not use the id of job '%s', which %s opened and which is %s. Use another job id"
              .formatted(
                  name,
                  jobId,
                  owner == null ? "an administrator" : "user '" + owner + "'",
                  status));
    }
  }

  /** Returns a copy that may also write {@code prefix}. */
  public UserRights addWritePrefix(Location prefix) {
    return new UserRights(
        name,
        readPrefixes,
        Stream.concat(writePrefixes.stream(), Stream.of(prefix.resolveLinks())).toList(),
        home,
        hiddenPrefixes);
  }

  /**
   * Decides an access to {@code location}.
   *
   * @param target {@code location} without links
   * @param subject what the prefixes must cover: {@code target}, or the catalog table that owns it
   */
  boolean hasAccess(Location location, Location target, Location subject, boolean isWrite) {
    if (RELATIVE_SEGMENT.matcher(location.uri()).find()
        || RELATIVE_SEGMENT.matcher(subject.uri()).find()) {
      return false;
    }
    if (home.contains(target)) {
      return true;
    }
    Location named = new Location(DEFINITION_SEGMENT.matcher(subject.uri()).replaceFirst(""));
    Stream<Location> prefixes =
        isWrite || JOB_DATA_SEGMENT.matcher(target.uri()).find()
            ? writePrefixes.stream()
            : streamReadablePrefixes();
    return !isBelow(hiddenPrefixes.stream(), target)
        && prefixes.anyMatch(prefix -> prefix.contains(subject) || prefix.equals(named));
  }

  UserAccessException describeRefusal(Location location, boolean isWrite) {
    return new UserAccessException(
        "User '%s' may not %s %s".formatted(name, isWrite ? "write" : "read", location));
  }

  private Stream<Location> streamReadablePrefixes() {
    return Stream.concat(readPrefixes.stream(), writePrefixes.stream());
  }

  private static boolean isBelow(Stream<Location> prefixes, Location location) {
    return prefixes.anyMatch(prefix -> prefix.contains(location));
  }
}
