package dev.stagewrite.core.exchange;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The exchange port of one run of a worker. The name of an object on its disk ends with it.
 *
 * @param instanceId hexadecimal digits that differ for each start of the worker
 */
public record WorkerAddress(boolean usesTls, String host, int port, String instanceId) {
  private static final Pattern SUFFIX =
      Pattern.compile("@(https?),([A-Za-z0-9._:-]+),(\\d{1,5}),([0-9a-f]+)$");

  /** Refuses an address that {@link #findHolder} could not parse, and a host with a port. */
  public WorkerAddress {
    if (!SUFFIX.matcher(formatSuffix(usesTls, host, port, instanceId)).matches()
        // An IPv6 address has at least two colons.
        || (host.contains(":") && host.indexOf(':') == host.lastIndexOf(':'))) {
      throw StagewriteException.ofInvalidInput(
          "host='%s' and port=%d are not a valid exchange address: expected a host name or an IP address, without a port",
          host, port);
    }
  }

  /** Returns the worker that holds {@code location}; empty if the object is in the store. */
  public static Optional<WorkerAddress> findHolder(Location location) {
    Matcher matcher = SUFFIX.matcher(location.getName());
    return matcher.find()
        ? Optional.of(
            new WorkerAddress(
                matcher.group(1).equals("https"),
                matcher.group(2),
                Integer.parseInt(matcher.group(3)),
                matcher.group(4)))
        : Optional.empty();
  }

  /** Returns the end of the name of an object on this worker's disk. */
  String toSuffix() {
    return formatSuffix(usesTls, host, port, instanceId);
  }

  private static String formatSuffix(boolean usesTls, String host, int port, String instanceId) {
    return (usesTls ? "@https," : "@http,") + host + "," + port + "," + instanceId;
  }
}
