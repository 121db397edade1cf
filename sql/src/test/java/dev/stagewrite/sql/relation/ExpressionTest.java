package dev.stagewrite.sql.relation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTest {
  private static final Expression COLUMN = Expression.ofColumn("c1");

  @ParameterizedTest
  @ValueSource(strings = {"unnest(%s)", "1 + UNNEST (range(%s))", "\"unlist\"(%s)"})
  void findsUnnestInTemplateAndInItsOperands(String template) {
    Expression expression = Expression.of(template, COLUMN);

    assertThat(expression.hasUnnest()).isTrue();
    assertThat(expression.markVolatile().hasUnnest()).isTrue();
    assertThat(Expression.of("(%s)::DOUBLE", expression).hasUnnest()).isTrue();
  }

  @Test
  void ignoresUnnestInLiteralsAndOtherNames() {
    assertThat(Expression.of("%s = 'unnest(x)' OR my_unnest(unnest)", COLUMN).hasUnnest())
        .isFalse();
  }
}
