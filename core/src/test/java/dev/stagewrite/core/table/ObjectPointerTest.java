package dev.stagewrite.core.table;

import dev.stagewrite.core.testing.TestTable;

class ObjectPointerTest extends VersionPointerContract {
  @Override
  TestTable createFixture() {
    return new TestTable();
  }
}
