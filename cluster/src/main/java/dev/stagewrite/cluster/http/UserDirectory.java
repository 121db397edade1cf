package dev.stagewrite.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The named users of a coordinator, from the last valid content of a file. Thread-safe. */
public final class UserDirectory {
  public static final UserDirectory EMPTY = new UserDirectory(Map::of);

  private static final Logger LOGGER = LoggerFactory.getLogger(UserDirectory.class);

  /** The content is read each time, because a mounted secret is replaced through a link. */
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final Supplier<Map<String, UserRights>> reader;
  private volatile Map<String, UserRights> usersByTokenHash;
  private volatile @Nullable String failure;

  private UserDirectory(Supplier<Map<String, UserRights>> reader) {
    this.reader = reader;
    this.usersByTokenHash = reader.get();
  }

  /** Reads a file that must be valid. No user can access {@code statePrefix}. */
  public static UserDirectory readFile(Path file, Location warehouse, Location statePrefix) {
    return new UserDirectory(new UsersFile(file, warehouse, statePrefix)::readUsers);
  }

  /** Follows the changes of the file until the process ends. */
  public void startReloading(TaskRunner tasks) {
    tasks.scheduleRepeatedly(RELOAD_INTERVAL, () -> false, this::reloadUsers);
  }

  /** Reads the file again, and keeps the present users if it is invalid. */
  public synchronized void reloadUsers() {
    try {
      Map<String, UserRights> users = reader.get();
      if (!users.equals(usersByTokenHash) || failure != null) {
        LOGGER.info("Reloaded the users file with tokenCount={}", users.size());
      }
      usersByTokenHash = users;
      failure = null;
    } catch (StagewriteException e) {
      String message = StagewriteException.describeFailure(e);
      if (!message.equals(failure)) {
        LOGGER.error("{}. The last valid users stay in effect", message);
      }
      failure = message;
    }
  }

  /** Returns false while the file cannot be read, or is invalid. */
  boolean isCurrent() {
    return failure == null;
  }

  /** Returns whether the user of {@code rights} is listed, and has all of them. */
  public boolean grantsRights(UserRights rights) {
    return usersByTokenHash.values().stream().anyMatch(current -> current.includes(rights));
  }

  Optional<UserRights> findUser(String token) {
    Map<String, UserRights> users = usersByTokenHash;
    return users.isEmpty() || token.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(users.get(Digests.computeSha256(token.getBytes(UTF_8))));
  }
}
