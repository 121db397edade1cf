package dev.stagewrite.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.SerializedLambda;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.util.AccumulatorV2;
import org.apache.spark.util.Utils;

/** A SHA-256 digest of text, bytes and Java objects, including functions and what they capture. */
final class ObjectDigest {
  /** Classes whose code is no part of a query, and changes with an upgrade. */
  private static final Pattern PLATFORM_CLASS =
      Pattern.compile("(\\[|(java|scala|org\\.apache\\.(spark|iceberg|hadoop))\\.).*");

  private final MessageDigest digest = createSha256();
  private final Set<String> addedClassNames = new HashSet<>();

  private final UnaryOperator<Object> normalizer;
  private boolean isComparable = true;

  ObjectDigest() {
    this(UnaryOperator.identity());
  }

  /** {@code normalizer} replaces each object that {@link #addObject} serializes. */
  ObjectDigest(UnaryOperator<Object> normalizer) {
    this.normalizer = normalizer;
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  void addText(String text) {
    addBytes(text.getBytes(UTF_8));
  }

  void addBytes(byte[] bytes) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    digest.update(bytes);
  }

  /** Adds the name of a class, and its class file if it belongs to the application. */
  void addClass(String name) {
    addText(name);
    if (!addedClassNames.add(name) || PLATFORM_CLASS.matcher(name).matches()) {
      return;
    }
    try (InputStream code =
        Utils.getContextOrSparkClassLoader()
            .getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (code != null) {
        addBytes(code.readAllBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds the serialized form of {@code value}. If it has none, no other digest will be equal. */
  void addObject(Object value) {
    try (ObjectOutputStream output = new NormalizingOutput()) {
      output.writeObject(value);
    } catch (Exception e) { // Scala throws the checked SparkException undeclared.
      addText(UUID.randomUUID().toString());
      isComparable = false;
    }
  }

  /** Returns false if an object had no serialized form. */
  boolean isComparable() {
    return isComparable;
  }

  String formatDigest() {
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Omits the ids and addresses that differ between two runs of one application. */
  private final class NormalizingOutput extends ObjectOutputStream {
    NormalizingOutput() throws IOException {
      super(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      enableReplaceObject(true);
    }

    @Override
    protected void annotateClass(Class<?> type) {
      addClass(type.getName());
    }

    @Override
    protected Object replaceObject(Object value) throws IOException {
      if (value instanceof SerializedLambda lambda) {
        addClass(lambda.getImplClass().replace('/', '.'));
      } else if (value instanceof Broadcast<?> broadcast) {
        addObject(broadcast.value());
        return "Broadcast";
      } else if (value instanceof PythonFunction function) {
        return PythonDigest.computeFunctionDigest(function);
      } else if (value instanceof Metadata metadata) {
        return metadata.json(); // Its serialized form has a lazily computed hash code.
      } else if (value instanceof AccumulatorV2 || value instanceof SparkSession) {
        return value.getClass().getName();
      }
      return normalizer.apply(value);
    }
  }
}
