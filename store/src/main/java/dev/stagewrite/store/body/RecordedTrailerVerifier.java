package dev.stagewrite.store.body;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stagewrite.store.disk.ChecksummedFile;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.GroupState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a trailer with the checksum that a single node recorded when it first found the file.
 * Each line of the record is a body's name and that checksum.
 */
final class RecordedTrailerVerifier implements TrailerVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordedTrailerVerifier.class);
  private static final int PAGE_SIZE = 1000;

  private final Path path;
  private final BodyFiles files;
  private volatile Map<String, Long> checksumsByName;
  private boolean isUpdated;

  /** Has a line for each file that matched its object's digest. A damaged line matches no file. */
  private final Path verifiedPath;

  private final Set<String> verifiedLines = ConcurrentHashMap.newKeySet();

  RecordedTrailerVerifier(Path groupDirectory, BodyFiles files) {
    path = groupDirectory.resolve("trailer-checksums");
    this.files = files;
    checksumsByName = readChecksums(path);
    verifiedPath = groupDirectory.resolve("verified-bodies");
    try {
      if (!Files.notExists(verifiedPath)) {
        verifiedLines.addAll(Files.readAllLines(verifiedPath, ISO_8859_1));
      }
    } catch (IOException e) {
      LOGGER.warn("cannot read {}: {}", verifiedPath, e.getMessage());
    }
  }

  private static String formatLine(String bodyName, long trailerChecksum) {
    return bodyName + " " + trailerChecksum;
  }

  @Override
  public boolean isConfirmed(BodyId body, long trailerChecksum) {
    return verifiedLines.contains(formatLine(body.toName(), trailerChecksum));
  }

  /** Does not sync the file: a lost line only repeats the verification. */
  @Override
  public void recordDigestMatch(BodyId body, long trailerChecksum) {
    String line = formatLine(body.toName(), trailerChecksum) + "\n";
    try {
      Files.writeString(verifiedPath, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOGGER.warn("cannot write {}: {}", verifiedPath, e.getMessage());
    }
  }

  private static Map<String, Long> readChecksums(Path path) {
    try {
      return Files.notExists(path)
          ? Map.of()
          : ChecksummedFile.readText(path)
              .lines()
              .map(line -> line.split(" ", 2))
              .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1])));
    } catch (DamagedFileException e) {
      LOGGER.warn("the trailer checksums will be recorded again: {}", e.getMessage());
      return Map.of();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + ": " + e, e);
    }
  }

  @Override
  public Result verifyTrailer(BodyId body, long trailerChecksum) {
    Long expected = checksumsByName.get(body.toName());
    if (expected == null) {
      return Result.UNKNOWN;
    }
    return expected == trailerChecksum ? Result.MATCH : Result.MISMATCH;
  }

  /** Adds the unrecorded bodies of {@code state} and removes deleted ones, once for each start. */
  synchronized void updateChecksums(GroupState state) throws IOException {
    if (isUpdated) {
      return;
    }
    Map<String, Long> updated = new HashMap<>();
    for (List<BodyId> page = state.listBodies("", PAGE_SIZE);
        !page.isEmpty();
        page = state.listBodies(page.get(page.size() - 1).toName(), PAGE_SIZE)) {
      for (BodyId body : page) {
        if (body.checksumMask() == 0) {
          updated.compute(body.toName(), (name, absent) -> findChecksum(body));
        }
      }
    }
    // A failed write, as on a full disk, is repeated at the next start.
    isUpdated = true;
    if (!updated.equals(checksumsByName)) {
      checksumsByName = updated;
      ChecksummedFile.writeText(
          path,
          updated.entrySet().stream()
              .map(entry -> formatLine(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining("\n")));
    }
  }

  private @Nullable Long findChecksum(BodyId body) {
    Long recorded = checksumsByName.get(body.toName());
    if (recorded != null || !files.hasFile(body)) {
      return recorded;
    }
    try {
      return files.readTrailerChecksum(body);
    } catch (IOException e) {
      LOGGER.warn("cannot read the trailer of body {}: {}", body.toName(), e.getMessage());
      return null;
    }
  }
}
