package dev.stagewrite.cli.node;

import dev.stagewrite.cli.common.Variables;
import dev.stagewrite.store.StoreNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.rocksdb.RocksDBException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one store node. */
@Command(name = "store", description = "Runs one node of the bundled S3 store.")
public final class StoreCommand implements Callable<Integer> {
  @Option(names = "--directory", required = true, description = "The data directory.")
  private Path directory;

  @Option(names = "--host", description = "The address to bind (default 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(names = "--port", description = "The S3 port (default 9000).")
  private int port = 9000;

  @Override
  public Integer call() throws IOException, RocksDBException, InterruptedException {
    StoreNode node =
        new StoreNode(
            directory,
            host,
            port,
            Variables.getRequired("AWS_ACCESS_KEY_ID"),
            Variables.getRequired("AWS_SECRET_ACCESS_KEY"));
    try (node) {
      Thread.currentThread().join();
    }
    return 0;
  }
}
