package dev.stagewrite.core.storage;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract, and the cases that only a file system has. */
class LocalObjectStoreTest extends ObjectStoreContract {
  private final ObjectStore store = new LocalObjectStore();
  @TempDir Path directory;

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected Location getRoot() {
    return Location.of(directory);
  }

  @Test
  void reportsTemporaryFileOfCrashAsUpload() throws IOException {
    Path temporaryFile =
        Files.createFile(
            Files.createDirectory(directory.resolve("job")).resolve(".stagewrite-upload-1"));
    assertThat(listNames(getRoot(), ObjectStore.Depth.DESCENDANTS)).isEmpty();
    assertThat(listNames(getRoot(), ObjectStore.Depth.CHILDREN)).containsExactly("job/");
    store.listIncompleteUploads(getRoot()).forEach(store::abortUpload);
    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void removesEmptyDirectoriesWithoutFailingConcurrentWrites() {
    IntStream.range(0, 300)
        .parallel()
        .forEach(
            index -> {
              assertThat(putText("data/job/hash/" + index, "text", WriteCondition.IF_ABSENT))
                  .isPresent();
              assertThat(store.deleteObjects(List.of(getRoot().resolve("data/job/hash/" + index))))
                  .isEmpty();
            });
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }

  @Test
  void changesEtagAfterWriteInPlaceThatRestoresModificationTime() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "a".repeat(5000));
    Location location = Location.of(path);
    ObjectInfo pinned = store.headObject(location).orElseThrow();
    // A write within the clock tick of the last change could get the same change time.
    assertThat(((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant())
        .isBefore(Instant.now().minusMillis(10));
    FileTime modifiedAt = Files.getLastModifiedTime(path);
    Files.setLastModifiedTime(Files.writeString(path, "b".repeat(5000)), modifiedAt);
    assertThat(store.headObject(location).orElseThrow().hasContentOf(pinned)).isFalse();
    assertFailure(
        ErrorCode.OBJECT_CHANGED, "input", () -> store.readBytes(location, pinned.etag(), 0, 1));
  }

  @Test
  void acceptsEtagOfEarlierRelease() throws IOException {
    Path path = Files.writeString(directory.resolve("input"), "a".repeat(5000));
    Location location = Location.of(path);
    String etag =
        "5000-" + Files.getLastModifiedTime(path) + "-" + Files.getAttribute(path, "unix:ino");
    ObjectInfo pinned = new ObjectInfo(location, 5000, etag);
    assertThat(store.headObject(location).orElseThrow().hasContentOf(pinned)).isTrue();
    assertThat(store.readBytes(location, etag, 0, 1)).containsExactly('a');
    putText("input", "b".repeat(5000), WriteCondition.NONE);
    assertThat(store.headObject(location).orElseThrow().hasContentOf(pinned)).isFalse();
  }

  @Test
  void keepsReturnedEtagOfLargeObject() throws IOException {
    Location location = getRoot().resolve("state");
    String etag = putText("state", "a".repeat(5000), WriteCondition.IF_ABSENT).orElseThrow();
    assertThat(store.headObject(location).orElseThrow().etag()).isEqualTo(etag);
    // A backup by hard links sets the change time, and must not fail a conditional write.
    Files.createLink(directory.resolve("backup"), location.toPath());
    String nextEtag =
        putText("state", "b".repeat(5000), WriteCondition.ifUnchanged(etag)).orElseThrow();
    assertThat(store.getObject(location).orElseThrow().etag()).isEqualTo(nextEtag);
    assertThat(putText("state", "c".repeat(5000), WriteCondition.ifUnchanged(etag))).isEmpty();
  }

  @Test
  void doesNotReportDirectoryAsExistingObject() {
    putText("name/object", "text", WriteCondition.NONE);
    assertFailure(
        ErrorCode.FAILURE,
        "is a directory",
        () -> putText("name", "text", WriteCondition.IF_ABSENT));
  }

  @Test
  void failedStatIsNotAbsence() throws IOException {
    putText("input/0.parquet", "text", WriteCondition.NONE);
    // Every stat of a link to itself fails with ELOOP.
    Path loop = directory.resolve("input/1.parquet");
    Files.createSymbolicLink(loop, loop);
    assertFailure(ErrorCode.FAILURE, "1.parquet", () -> store.getObject(Location.of(loop)));
    assertFailure(ErrorCode.FAILURE, "1.parquet", () -> store.headObject(Location.of(loop)));
    for (ObjectStore.Depth depth : ObjectStore.Depth.values()) {
      assertFailure(ErrorCode.FAILURE, "1.parquet", () -> listNames(getRoot(), depth));
    }
    assertThat(store.getObject(getRoot().resolve("input/0.parquet/metadata/name"))).isEmpty();
  }

  @Test
  void syncsNewDirectoriesThenContentThenName(@TempDir Path recordingDirectory) throws IOException {
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      String etag = putText("job/state", "1", WriteCondition.IF_ABSENT).orElseThrow();
      assertThat(putText("job/state", "2", WriteCondition.ifUnchanged(etag))).isPresent();
      assertThat(putText("job/state", "3", WriteCondition.IF_ABSENT)).isEmpty();
      store.readObject(getRoot().resolve("job/state"));
      recording.dump(recordingFile);
    }
    assertThat(
            RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path"))
                .filter(path -> path.startsWith(directory.toString()))
                .map(
                    path ->
                        path.substring(directory.toString().length())
                            .replaceFirst("\\.stagewrite-upload-.*", "content")))
        .containsExactly(
            "", "/job/content", "/job", "/job/content", "/job", "/job/content", "/job", "/job");
  }

  @Test
  void conditionalWriteWaitsForLockOfAnotherProcess() throws Exception {
    Path counter = Files.writeString(directory.resolve("counter"), "0");
    Process process;
    try (FileChannel lockChannel =
        FileChannel.open(
            directory.resolve(".stagewrite-lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockChannel.lock();
      process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin/java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  CounterIncrementer.class.getName(),
                  counter.toString())
              .start();
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("started");
      assertThat(process.waitFor(1, TimeUnit.SECONDS)).isFalse();
      assertThat(counter).hasContent("0");
    }
    CounterIncrementer.main(new String[] {counter.toString()});
    assertThat(process.waitFor()).isZero();
    assertThat(counter).hasContent(String.valueOf(2 * CounterIncrementer.INCREMENT_COUNT));
  }

  @Test
  void classLoadersLoseNoConditionalWrite() throws IOException {
    Path counter = Files.writeString(directory.resolve("counter"), "0");
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, 0)) {
      classPath.add(Path.of(entry).toUri().toURL());
    }
    int loaderCount = 4;
    Parallelism.ofThreads(loaderCount)
        .forEachIndex(
            loaderCount,
            index -> {
              try (URLClassLoader loader =
                  new URLClassLoader(
                      classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
                loader
                    .loadClass(CounterIncrementer.class.getName())
                    .getMethod("main", String[].class)
                    .invoke(null, (Object) new String[] {counter.toString()});
              } catch (IOException | ReflectiveOperationException e) {
                throw new IllegalStateException(e);
              }
            });
    assertThat(counter)
        .hasContent(String.valueOf(loaderCount * CounterIncrementer.INCREMENT_COUNT));
  }
}
