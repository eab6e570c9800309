package io.onelog.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AdminAuditTest {
  @Test
  void shouldAuditCreatePartitionsUnlessItOnlyValidates() {
    CreatePartitionsResponseData response =
        new CreatePartitionsResponseData().setResults(List.of(new CreatePartitionsTopicResult()));

    assertThat(AdminAudit.isChange(new CreatePartitionsRequestData())).isTrue();
    assertThat(AdminAudit.isChange(new CreatePartitionsRequestData().setValidateOnly(true)))
        .isFalse();
    assertThat(AdminAudit.listErrorCodes(response)).containsExactly(Errors.NONE.code());
  }
}
