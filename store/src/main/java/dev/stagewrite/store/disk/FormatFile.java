package dev.stagewrite.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The file that names the format version, the node and the store of a data directory. */
record FormatFile(Path root, Topology topology) {
  private static final int FORMAT_VERSION = 2;
  private static final String NAME = "format";

  /** Checks the directory and returns its identity. Formats a new one and upgrades version 1. */
  StoreIdentity loadIdentity() throws IOException {
    Path file = root.resolve(NAME);
    List<String> upgradeTokens = List.of();
    if (!Files.notExists(file)) {
      String content = new String(Files.readAllBytes(file), UTF_8);
      String header = content.lines().findFirst().orElse("");
      if (header.equals(formatHeader(FORMAT_VERSION))) {
        List<String> lines = List.of(ChecksummedFile.readText(file).split("\n", -1));
        StoreIdentity identity = new StoreIdentity(lines.get(1), lines.subList(2, lines.size()));
        labelGroups(identity);
        return identity;
      }
      if (!content.strip().equals(formatHeader(1))) {
        throw new IOException(
            "data directory %s has the format '%.80s', but this node needs '%s'"
                .formatted(root, header, formatHeader(FORMAT_VERSION)));
      }
      upgradeTokens = List.of(StoreIdentity.generateToken());
    } else if (!Files.notExists(root.resolve("groups"))) {
      throw new IOException("data directory " + root + " holds data but no '" + NAME + "' file");
    }
    labelGroups(StoreIdentity.NONE);
    StoreIdentity identity =
        new StoreIdentity(
            topology.getNodeCount() == 1 ? StoreIdentity.generateToken() : "", upgradeTokens);
    saveIdentity(identity);
    return identity;
  }

  void saveIdentity(StoreIdentity identity) throws IOException {
    List<String> lines = new ArrayList<>(List.of(formatHeader(FORMAT_VERSION), identity.secret()));
    lines.addAll(identity.upgradeTokens());
    ChecksummedFile.writeText(root.resolve(NAME), String.join("\n", lines));
    labelGroups(identity);
  }

  Path getGroupDirectory(int groupIndex) {
    return root.resolve("groups").resolve(Integer.toString(groupIndex));
  }

  private String formatHeader(int version) {
    return "stagewrite-store version="
        + version
        + " nodeCount="
        + topology.getNodeCount()
        + " nodeIndex="
        + topology.nodeIndex();
  }

  /** Writes the store id into each group's directory, and throws if one has another. */
  private void labelGroups(StoreIdentity identity) throws IOException {
    for (int groupIndex : topology.getLocalGroups()) {
      Path file = getGroupDirectory(groupIndex).resolve("store-id");
      String expected = "storeId=" + identity.getStoreId() + " groupIndex=" + groupIndex;
      if (!Files.notExists(file)) {
        String actual = ChecksummedFile.readText(file);
        if (!actual.equals(expected)) {
          throw new IOException(
              "%s has '%s', but the data directory has '%s'".formatted(file, actual, expected));
        }
      } else if (!identity.secret().isEmpty()) {
        DurableFiles.createDirectory(getGroupDirectory(groupIndex));
        ChecksummedFile.writeText(file, expected);
      }
    }
  }
}
