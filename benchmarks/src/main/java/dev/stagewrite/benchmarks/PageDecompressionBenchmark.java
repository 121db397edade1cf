package dev.stagewrite.benchmarks;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.stagewrite.query.input.zstd.ZstdFrame;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Times the zstd library and {@link ZstdFrame} alternately, on those version 1 pages of a file's
 * first row group that the scan gives to the latter.
 */
@Command(
    name = "page-decompression",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark page-decompression .cache/reference/events/000000.parquet")
public final class PageDecompressionBenchmark implements Callable<Integer> {
  private static final int MAXIMUM_PAGE_BYTES = 32 << 20;

  @Parameters(description = "A Parquet file of less than 2 GB.")
  private Path file;

  @Option(names = "--runs", description = "Timed runs for each column.")
  private int runCount = 41;

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer literalFrame = ByteBuffer.allocateDirect(MAXIMUM_PAGE_BYTES);
  private final ByteBuffer libraryOutput = ByteBuffer.allocateDirect(MAXIMUM_PAGE_BYTES);
  private final byte[] javaOutput = new byte[2 * MAXIMUM_PAGE_BYTES];

  private record Page(ByteBuffer body, int sizeBytes) {
    Optional<ZstdFrame> parseFrame() {
      return ZstdFrame.parseFrame(body, sizeBytes).filter(ZstdFrame::isFasterThanLibrary);
    }
  }

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PageDecompressionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int footerBytes =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    FileMetaData footer =
        Util.readFileMetaData(
            new ByteArrayInputStream(bytes, bytes.length - 8 - footerBytes, footerBytes));
    for (ColumnChunk chunk : footer.getRow_groups().get(0).getColumns()) {
      List<Page> pages = readPages(bytes, chunk.getMeta_data());
      if (!pages.isEmpty()) {
        compareDecoders(String.join(".", chunk.getMeta_data().getPath_in_schema()), pages);
      }
    }
    return 0;
  }

  private static List<Page> readPages(byte[] bytes, ColumnMetaData chunk) throws IOException {
    long offset =
        chunk.getDictionary_page_offset() > 0
            ? chunk.getDictionary_page_offset()
            : chunk.getData_page_offset();
    ByteArrayInputStream input =
        new ByteArrayInputStream(bytes, (int) offset, (int) chunk.getTotal_compressed_size());
    List<Page> pages = new ArrayList<>();
    while (input.available() > 0) {
      PageHeader header = Util.readPageHeader(input);
      byte[] body = input.readNBytes(header.getCompressed_page_size());
      Page page =
          new Page(
              ByteBuffer.allocateDirect(body.length).put(body).flip(),
              header.getUncompressed_page_size());
      if (page.sizeBytes() <= MAXIMUM_PAGE_BYTES && page.parseFrame().isPresent()) {
        pages.add(page);
      }
    }
    return pages;
  }

  private void compareDecoders(String columnName, List<Page> pages) {
    if (!pages.stream().allMatch(page -> decodeInJava(page).equals(decodeWithLibrary(page)))) {
      throw new IllegalStateException("The decoders disagree on column " + columnName);
    }
    double[] libraryMilliseconds = new double[runCount];
    double[] ratios = new double[runCount];
    for (int run = 0; run < runCount; run++) {
      libraryMilliseconds[run] = timeDecoder(pages, this::decodeWithLibrary);
      ratios[run] = timeDecoder(pages, this::decodeInJava) / libraryMilliseconds[run];
    }
    Arrays.sort(libraryMilliseconds);
    Arrays.sort(ratios);
    System.out.printf(
        Locale.ROOT,
        "%-20s library %.1f ms, Java %.2f times that (quartiles %.2f and %.2f)%n",
        columnName,
        libraryMilliseconds[runCount / 2],
        ratios[runCount / 2],
        ratios[runCount / 4],
        ratios[3 * runCount / 4]);
  }

  private static double timeDecoder(List<Page> pages, Consumer<Page> decoder) {
    long startNanoseconds = System.nanoTime();
    pages.forEach(decoder);
    return (System.nanoTime() - startNanoseconds) / 1e6;
  }

  private ByteBuffer decodeWithLibrary(Page page) {
    context.decompress(libraryOutput.clear().limit(page.sizeBytes()), page.body().duplicate());
    return libraryOutput.flip();
  }

  private ByteBuffer decodeInJava(Page page) {
    ZstdFrame frame = page.parseFrame().orElseThrow();
    frame.writeLiteralFrame(literalFrame.clear());
    ByteBuffer literals = decodeWithLibrary(new Page(literalFrame.flip(), frame.getLiteralCount()));
    if (!frame.decodeContent(literals, javaOutput)) {
      throw new IllegalStateException("A page of " + page.sizeBytes() + " bytes was rejected");
    }
    return ByteBuffer.wrap(javaOutput, ZstdFrame.CONTENT_START, page.sizeBytes());
  }
}
