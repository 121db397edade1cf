package dev.stagewrite.core.exchange;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.storage.Location;
import java.util.List;

/**
 * Asks a worker to copy stored objects of one stage to its disk. The answer is an array with one
 * {@link Status} for each object.
 *
 * @param adopter the addressed worker, whose port may belong to a successor by now
 */
public record AdoptionRequest(
    WorkerAddress adopter, ExchangeDirectory.Owner owner, List<Item> objects) {
  private static final String PATH_PREFIX = "/adopt/";

  /** An object in the store. */
  public record Item(Location location, long sizeBytes) {}

  /** The progress of one copy. */
  public enum State {
    /** The worker serves it at {@link #getCopyLocation}. */
    READY,
    /** The worker is reading it, or will repeat a read that the store did not answer. */
    LOADING,
    /** The store has answered that the object is missing or damaged. */
    LOST,
    /** This worker cannot serve it, which says nothing about the object. */
    REFUSED
  }

  /**
   * The answer for one object.
   *
   * @param loadingMillis how long its state has been {@link State#LOADING}
   * @param stalledMillis the last part of that time, in which the worker received no byte of any
   *     copy
   * @param cause explains a loss or a refusal
   */
  public record Status(State state, long loadingMillis, long stalledMillis, String cause) {
    static Status of(State state, String cause) {
      return new Status(state, 0, 0, cause);
    }
  }

  /** Returns the path of the request with {@code body}, so that its signature covers the body. */
  public static String formatPath(byte[] body) {
    return PATH_PREFIX + Digests.computeSha256(body);
  }

  /** Returns whether {@code path} is that of such a request. */
  public static boolean matchesPath(String path) {
    return path.startsWith(PATH_PREFIX);
  }

  /** Returns the name of the copy of {@code stored} on the disk of {@code adopter}. */
  static Location getCopyLocation(Location stored, WorkerAddress adopter) {
    return new Location(stored.uri() + adopter.toSuffix());
  }
}
