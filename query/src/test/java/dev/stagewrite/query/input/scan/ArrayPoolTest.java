package dev.stagewrite.query.input.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrayPoolTest {
  private final ArrayPool pool = new ArrayPool(2500);

  @Test
  void reusesAnIdleArrayOnlyForASimilarLength() {
    byte[] array = requireNonNull(pool.acquireArray(1000));
    pool.releaseArray(array);
    assertThat(pool.acquireArray(100)).hasSizeBetween(100, 125);
    assertThat(pool.acquireArray(1010)).isSameAs(array);
    assertThat(pool.acquireArray(1000)).isNotNull().isNotSameAs(array);
  }

  @Test
  void evictsIdleArraysAndRefusesToExceedTheLimit() {
    byte[] array = requireNonNull(pool.acquireArray(1000));
    assertThat(pool.acquireArray(2000)).isNull();
    pool.releaseArray(array);
    pool.releaseArray(requireNonNull(pool.acquireArray(2000)));
    assertThat(pool.acquireArray(1000)).isNotNull().isNotSameAs(array);
  }
}
