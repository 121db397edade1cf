package dev.stagewrite.cli;

import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.query.warmup.WarmUp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import picocli.CommandLine;

/** Initializes libraries on other threads while the main thread parses the arguments. */
final class Preloader {
  private Preloader() {}

  /** Starts the threads, which send no request. */
  static void startThreads(boolean isJobSubmission) {
    startThread(isJobSubmission ? Preloader::initializeJobCodecs : () -> Json.encodeValue(""));
    startThread(Preloader::verifyParserClass);
    if (isJobSubmission) {
      startThread(Preloader::initializeClient);
      if (System.getenv().getOrDefault("STAGEWRITE_COORDINATORS", "").isEmpty()) {
        startThread(Engine::initializeDriver);
        startThread(WarmUp::preloadPlanner);
        startThread(Preloader::initializeRecordCodecs);
      }
    }
  }

  /** A numbered thread name would cost the main thread the JVM's first string concatenation. */
  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "stagewrite-preload");
    thread.setDaemon(true);
    thread.start();
  }

  /** The class data archive holds picocli's classes unverified, and this one is the largest. */
  private static void verifyParserClass() {
    CommandLine.defaultFactory();
  }

  private static void initializeJobCodecs() {
    Json.MAPPER.writerFor(JobSubmission.class);
    Json.encodeValue("");
    Json.MAPPER.readerFor(JobProgress.class);
    Json.MAPPER.valueToTree("");
  }

  private static void initializeRecordCodecs() {
    for (Class<?> type :
        List.of(
            QueryPlan.class,
            BatchDescription.class,
            JobPlan.class,
            JobState.class,
            Fragment.class,
            JobProfile.class)) {
      Json.MAPPER.writerFor(type);
      Json.MAPPER.readerFor(type);
    }
  }

  private static void initializeClient() {
    JobOpener.generateJobId();
    try {
      // Creates the connection object without connecting it.
      URI.create("http://localhost").toURL().openConnection();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
