package dev.stagewrite.planner.source;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fixture. */
abstract class InputTestBase {
  InputFixture fixture;

  @BeforeEach
  void openFixture(@TempDir Path root) {
    fixture = new InputFixture(root);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }
}
