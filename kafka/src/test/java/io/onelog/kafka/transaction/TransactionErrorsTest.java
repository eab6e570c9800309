package io.onelog.kafka.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.transaction.protocol.CoordinatorResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionErrorsTest {
  @ParameterizedTest
  @CsvSource({"1, UNKNOWN_TOPIC_OR_PARTITION", "3, COORDINATOR_LOAD_IN_PROGRESS"})
  void shouldAskForRepeatedOffsetsWithErrorThatClientRetries(short version, Errors expected) {
    CoordinatorResult result =
        CoordinatorResult.createFailure(CoordinatorResult.Status.UNCONFIRMED);

    assertThat(TransactionErrors.toError(result, ApiKeys.TXN_OFFSET_COMMIT, version))
        .isEqualTo(expected);
  }
}
