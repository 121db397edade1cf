package dev.stagewrite.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Json;
import dev.stagewrite.engine.ScratchSpace;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The other end of a {@link ChildProcess}. The child lives exactly as long as its parent. */
public final class ParentConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParentConnection.class);
  private static final OutputStream OUTPUT =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));

  private ParentConnection() {}

  /** Returns once the parent can read {@code message}, even if this process crashes next. */
  public static void sendMessage(Object message) {
    try {
      writeMessage(OUTPUT, message);
    } catch (IOException e) {
      LOGGER.debug("The parent process has exited", e);
    }
  }

  static void writeMessage(OutputStream stream, Object message) throws IOException {
    byte[] line = Json.encodeValue(message);
    synchronized (stream) {
      stream.write(line);
      stream.write('\n');
      stream.flush();
    }
  }

  /** Passes each message to {@code listener}, and halts this process when the parent has exited. */
  public static <T> void receiveMessages(Class<T> messageType, Consumer<T> listener) {

    try {
      // When memory runs out, Linux then kills this process and not its parent.
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    } catch (IOException e) {
      LOGGER.debug("Cannot set oom_score_adj", e);
    }
    try (BufferedReader reader = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      reader
          .lines()
          .forEach(line -> listener.accept(Json.decodeValue(line.getBytes(UTF_8), messageType)));
      ScratchSpace.deleteOpenSpaces();
    } catch (IOException | RuntimeException e) {
      LOGGER.error("Cannot handle a message of the parent process", e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
