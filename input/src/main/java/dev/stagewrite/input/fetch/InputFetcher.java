package dev.stagewrite.input.fetch;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchFile;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.FileSelection;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetAssembler;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.parquet.format.SchemaElement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the needed columns and row groups of an input to local files. It needs no engine.
 * Thread-safe.
 */
public final class InputFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(InputFetcher.class);

  /** The number of files whose footers are held in memory together. */
  private static final int WINDOW_FILE_COUNT = 256;

  private static final int FOOTER_CONCURRENCY = 32;
  private static final int CHUNK_CONCURRENCY = 8;

  private final Environment environment;
  private final Path scratchRoot;
  private final Function<String, Location> attachments;
  private final Runnable checkCancellation;

  /**
   * Creates a fetcher.
   *
   * @param scratchRoot that of the engines that will read the files
   * @param attachments returns the location of a plan attachment
   */
  public InputFetcher(
      Environment environment, Path scratchRoot, Function<String, Location> attachments) {
    this(environment, scratchRoot, attachments, () -> {});
  }

  private InputFetcher(
      Environment environment,
      Path scratchRoot,
      Function<String, Location> attachments,
      Runnable checkCancellation) {
    this.checkCancellation = checkCancellation;
    this.environment = environment.openScope();
    this.scratchRoot = scratchRoot;
    this.attachments = attachments;
  }

  /** Creates a fetcher for inputs without plan attachments. */
  public InputFetcher(Environment environment, Path scratchRoot) {
    this(
        environment,
        scratchRoot,
        name -> {
          throw new IllegalStateException("No plan holds attachment " + name);
        });
  }

  /** Returns a fetcher whose conversion of text stops when {@code check} throws. */
  public InputFetcher withCancellationCheck(Runnable check) {
    return new InputFetcher(environment, scratchRoot, attachments, check);
  }

  Environment getEnvironment() {
    return environment;
  }

  Path getScratchRoot() {
    return scratchRoot;
  }

  /** Fetches the top-level columns {@code columnNames}. Every request checks the pinned ETag. */
  public FetchedInput fetchInput(PinnedInput input, Set<String> columnNames) {
    return fetchInput(input, columnNames, file -> Optional.of(readFooter(file)));
  }

  /**
   * Fetches only the files for which {@code footerReader}, which is called concurrently, returns a
   * footer.
   */
  public FetchedInput fetchInput(
      PinnedInput input,
      Set<String> columnNames,
      Function<InputFile, Optional<ParquetFooter>> footerReader) {
    return fetchInput(input, columnNames, footerReader, /* defersTextValidation= */ false);
  }

  /** Fetches a copy in which only the text that a query needs must be valid UTF-8. */
  FetchedInput fetchUnvalidatedText(PinnedInput input, Set<String> columnNames) {
    return fetchInput(
        input,
        columnNames,
        file -> Optional.of(readFooter(file)),
        /* defersTextValidation= */ true);
  }

  private FetchedInput fetchInput(
      PinnedInput input,
      Set<String> columnNames,
      Function<InputFile, Optional<ParquetFooter>> footerReader,
      boolean defersTextValidation) {
    Location table = input.credentialSource();
    if (table != null) {
      environment.catalogs().loadGrants(table);
    }
    // A broadcast outlives the batch that fetched it, and may be fetched again.
    FetchedInput fetched = new FetchedInput(withCancellationCheck(() -> {}), input, columnNames);
    FileSelector selector = new FileSelector(input, fetched.getConversions(), defersTextValidation);
    try {
      if (input.textFormat() == null) {
        copyParquetFiles(input, footerReader, selector, fetched);
      } else {
        DeleteEnginePool.useEngine(
            scratchRoot,
            engine ->
                new TextConverter(
                        engine, input, columnNames, path -> copyLocalFile(path, selector, fetched))
                    .convertFiles(environment, input.files(), checkCancellation));
      }
      fetched.joinFiles();
      return fetched;
    } catch (IOException | UncheckedIOException e) {
      fetched.close();
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "Cannot store the files of input '" + input.name() + "' in " + scratchRoot + ": " + e,
          e);
    } catch (RuntimeException e) {
      fetched.close();
      throw e;
    }
  }

  private void copyParquetFiles(
      PinnedInput input,
      Function<InputFile, Optional<ParquetFooter>> footerReader,
      FileSelector selector,
      FetchedInput fetched)
      throws IOException {
    for (int start = 0; start < input.files().size(); start += WINDOW_FILE_COUNT) {
      List<InputFile> files =
          input.files().subList(start, Math.min(start + WINDOW_FILE_COUNT, input.files().size()));
      List<Optional<ParquetFooter>> footers =
          environment.parallelism().limitTo(FOOTER_CONCURRENCY).map(files, footerReader);
      List<BitSet> bitmaps = DeletedRows.readBitmaps(this, input.withFiles(files));
      List<FileSelection> selections = new ArrayList<>();
      for (int index = 0; index < files.size(); index++) {
        InputFile file = files.get(index);
        BitSet deletedRows = bitmaps.get(index);
        footers
            .get(index)
            .flatMap(footer -> selector.selectParts(file, footer, deletedRows))
            .ifPresent(selections::add);
      }
      copySelections(selections, fetched);
    }
  }

  private void copyLocalFile(Path path, FileSelector selector, FetchedInput fetched)
      throws IOException {
    InputFile file = new InputFile(Location.of(path), Files.size(path), null);
    ParquetFooter footer =
        ParquetFooter.read(new LocalObjectStore(), file.location(), null, file.sizeBytes());
    copySelections(selector.selectParts(file, footer, new BitSet()).stream().toList(), fetched);
  }

  /** Only adjacent files of one schema share a copy, which keeps the rows in input order. */
  private void copySelections(List<FileSelection> selections, FetchedInput fetched)
      throws IOException {
    List<List<SchemaElement>> schemas = selections.stream().map(FileSelection::getSchema).toList();
    int start = 0;
    for (int end = 1; end <= selections.size(); end++) {
      if (end == selections.size() || !schemas.get(end).equals(schemas.get(start))) {
        ParquetAssembler assembler = new ParquetAssembler(selections.subList(start, end));
        fetched.addFile(schemas.get(start), assembler.getRowGroups(), writeFile(assembler));
        start = end;
      }
    }
  }

  private ParquetFooter readFooter(InputFile file) {
    if (file.crc32c() != null) {
      return readVerifiedFooter(file, file.crc32c());
    }
    if (file.rowCount() != null) {
      StatisticsVerifier.verifyFile(this, file, file.rowCount());
    }
    return FooterCache.getFooter(
        environment.store(),
        file.attachmentName() == null ? file.location() : attachments.apply(file.attachmentName()),
        file.etag(),
        file.sizeBytes());
  }

  /**
   * A job that replaces a file also proves that it is the file that was committed. Of the batches
   * that share its row groups, that of the first one reads all of it.
   */
  private ParquetFooter readVerifiedFooter(InputFile file, int crc32c) {
    ObjectStore store = environment.store();
    return file.rowCount() != null && file.selectsRowGroup(0, ParquetFooter.MAGIC_BYTES)
        ? ParquetFooter.read(store, file.location(), file.etag(), file.sizeBytes())
            .verifyFile(crc32c)
        : FooterCache.getVerifiedFooter(store, file.location(), file.sizeBytes(), crc32c);
  }

  private ScratchFile writeFile(ParquetAssembler assembler) throws IOException {
    try {
      Optional<ScratchFile> file = ScratchFile.allocateInMemory(assembler.getSizeBytes());
      if (file.isPresent()) {
        return writeFile(assembler, file.get());
      }
    } catch (IOException e) {
      LOGGER.debug("The memory file system is full; using {}", scratchRoot, e);
    }
    return writeFile(assembler, ScratchFile.allocateOnDisk(scratchRoot, assembler.getSizeBytes()));
  }

  private ScratchFile writeFile(ParquetAssembler assembler, ScratchFile file) throws IOException {
    try (FileChannel channel = file.openChannel()) {
      assembler.writeFile(
          channel, file.createSink(channel), environment.parallelism().limitTo(CHUNK_CONCURRENCY));
      return file;
    } catch (IOException | RuntimeException e) {
      file.deleteFile();
      throw e;
    }
  }
}
