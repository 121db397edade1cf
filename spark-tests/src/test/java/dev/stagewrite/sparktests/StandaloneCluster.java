package dev.stagewrite.sparktests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.master.Master$;
import org.apache.spark.deploy.worker.Worker$;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.sql.SparkSession;
import scala.Option;

/**
 * A Spark master and two workers in this JVM, whose executors are processes on the Maven class
 * path.
 *
 * <p>This is Spark's local-cluster mode, except that the workers have different host names: Spark
 * never starts a speculative task on the host of the original.
 */
final class StandaloneCluster implements AutoCloseable {
  private final Deque<RpcEnv> services = new ArrayDeque<>();
  private final SparkSession spark;

  StandaloneCluster(Path directory) throws IOException {
    Files.createDirectories(Path.of(System.getenv("SPARK_HOME"), "jars"));
    SparkConf configuration =
        new SparkConf()
            .set("spark.master.rest.enabled", "false")
            .set("spark.local.dir", directory.toString());
    RpcEnv master = Master$.MODULE$.startRpcEnvAndEndpoint("127.0.0.1", 0, 0, configuration)._1();
    services.push(master);
    String url = master.address().toSparkURL();
    for (String host : List.of("127.0.0.1", "localhost")) {
      services.push(
          Worker$.MODULE$.startRpcEnvAndEndpoint(
              host,
              0,
              0,
              2,
              512,
              new String[] {url},
              directory.resolve(host).toString(),
              Option.apply(services.size()),
              configuration,
              Option.empty()));
    }
    spark =
        TestSessions.configureSession(url, directory)
            .config("spark.executor.memory", "512m")
            .config("spark.executor.extraClassPath", System.getProperty("java.class.path"))
            .config(
                "spark.executor.extraJavaOptions",
                "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC \"-Djava.io.tmpdir=" + directory + "\"")
            .config("spark.shuffle.io.maxRetries", 0)
            .config("spark.locality.wait", 0)
            .config("spark.speculation", true)
            .config("spark.speculation.efficiency.enabled", false)
            .config("spark.speculation.multiplier", 1)
            .getOrCreate();
  }

  SparkSession getSession() {
    return spark;
  }

  /** Waits for both executors, and sets whether later stages speculate. */
  void prepareStages(boolean isSpeculative) {
    spark.sparkContext().conf().set("spark.speculation.quantile", isSpeculative ? "0.75" : "1");
    TestSessions.waitUntil(() -> spark.sparkContext().getExecutorIds().size() == 2);
  }

  @Override
  public void close() {
    spark.stop();
    for (RpcEnv service : services) {
      service.shutdown();
      service.awaitTermination();
    }
  }
}
