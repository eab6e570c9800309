package io.onelog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  @Test
  void shouldLogRefusedRequestOnlyIfItStoredChange() {
    ApiRequest request =
        new ApiRequest(Caller.ANONYMOUS, "127.0.0.1", Map.of(), Map.of(), new byte[0]);
    ApiException refusal = new ApiException(ApiException.Code.CONFLICT, "no memory");
    assertThat(ChangeLog.describeFailure(request, refusal)).isEmpty();

    request.markChangeStored();

    assertThat(ChangeLog.describeFailure(request, refusal)).contains("partly applied");
    request.markChangeSent();
    assertThat(ChangeLog.describeFailure(request, refusal)).contains("may have applied");
  }
}
