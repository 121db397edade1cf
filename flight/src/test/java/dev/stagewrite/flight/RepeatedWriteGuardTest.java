package dev.stagewrite.flight;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RepeatedWriteGuardTest {
  @Test
  void refusesAStatementWhosePreviousValuesItCannotKnow() {
    UUID statementId = new UUID(1, 2);
    List<List<String>> rows = List.of(List.of("1"));
    RepeatedWriteGuard first = new RepeatedWriteGuard();
    first.addStatement(statementId);
    first.checkValues(statementId, rows);

    assertThatThrownBy(() -> new RepeatedWriteGuard().checkValues(statementId, rows))
        .hasMessageContaining("Prepare the statement again");
  }
}
