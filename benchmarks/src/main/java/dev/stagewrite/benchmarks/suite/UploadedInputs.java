package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Keeps a copy of a local input in the store from the first query that reads it to the last. */
public final class UploadedInputs {
  private final Environment environment;
  private final Path localRoot;
  private final Location storeRoot;
  private final Set<String> uploadedPaths = new TreeSet<>();

  public UploadedInputs(Environment environment, Path localRoot, Location storeRoot) {
    this.environment = environment;
    this.localRoot = localRoot;
    this.storeRoot = storeRoot;
  }

  /** Uploads the inputs of the first query, and deletes those that none of the queries reads. */
  public void prepareInputs(List<SuiteQuery> remainingQueries) throws IOException {
    Set<String> unusedPaths = new TreeSet<>(uploadedPaths);
    unusedPaths.removeAll(listPaths(remainingQueries));
    unusedPaths.forEach(
        path -> environment.store().deleteObjects(List.of(storeRoot.resolve(path))));
    uploadedPaths.removeAll(unusedPaths);
    Set<String> missingPaths = listPaths(remainingQueries.subList(0, 1));
    missingPaths.removeAll(uploadedPaths);
    environment
        .parallelism()
        .withLimit(4)
        .forEach(
            List.copyOf(missingPaths),
            path ->
                environment
                    .store()
                    .putObject(
                        storeRoot.resolve(path),
                        Payload.ofFile(localRoot.resolve(path)),
                        WriteCondition.NONE));
    uploadedPaths.addAll(missingPaths);
  }

  private Set<String> listPaths(List<SuiteQuery> queries) throws IOException {
    Set<String> paths = new TreeSet<>();
    for (SuiteQuery query : queries) {
      for (String table : query.listTables()) {
        try (Stream<Path> files =
            Files.list(localRoot.resolve(query.dataset().getTablePath(table)))) {
          files
              .map(file -> localRoot.relativize(file).toString())
              .filter(path -> path.endsWith(".parquet"))
              .forEach(paths::add);
        }
      }
    }
    return paths;
  }
}
