package io.onelog.session.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.codec.DecodeException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialTableTest {
  private final CredentialTable table = new CredentialTable();

  @ParameterizedTest
  @ValueSource(ints = {6, 50, 2000})
  void shouldAgreeWithMapUnderRandomChanges(int deviceCount) {
    Random random = new Random(deviceCount);
    Map<String, Credential> expected = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      String clientId = "d" + random.nextInt(deviceCount);
      Credential stored = table.getCredential(clientId);
      assertThat(stored)
          .isEqualTo(expected.getOrDefault(clientId, Credential.createEmpty(clientId)));
      Credential updated =
          switch (random.nextInt(3)) {
            case 0 -> stored.withPassword(new byte[] {(byte) step}, random.nextLong());
            case 1 -> stored.withoutPassword();
            default -> stored.withRevoked(random.nextBoolean());
          };
      table.putEntry(updated.getBytes());
      expected.compute(clientId, (_, _) -> updated.isEmpty() ? null : updated);
      assertThat(table.getSize()).isEqualTo(expected.size());
    }
  }

  @Test
  void shouldNotChangeImageThatWasTaken() {
    setRevoked("d1", true);
    byte[] image = table.takeImage();
    setRevoked("d1", false);
    CredentialTable restored = new CredentialTable();
    restored.restoreImage(image);

    assertThat(restored.getCredential("d1").isRevoked()).isTrue();
    assertThat(restored.getSize()).isOne();
  }

  @Test
  void shouldStayUnder60BytesPerDevice() {
    for (int index = 1; index <= 3000; index++) {
      setRevoked("d" + index, true);
      assertThat(table.takeImage().length).isLessThanOrEqualTo(Math.max(320, 60 * index));
    }
  }

  @Test
  void shouldSaltEqualPasswordsAndMatchOnlyTheStoredOne() {
    Credential empty = table.getCredential("d1");
    Credential first = empty.withPassword(new byte[] {1}, -1);

    assertThat(first).isNotEqualTo(empty.withPassword(new byte[] {1}, 2));
    assertThat(first.isRevoked()).isFalse();
    assertThat(first.withRevoked(true).matchesPassword(new byte[] {1})).isTrue();
    assertThat(first.matchesPassword(new byte[] {2})).isFalse();
    assertThat(first.withoutPassword().matchesPassword(new byte[] {1})).isFalse();
  }

  @Test
  void shouldRefuseImageThatIsTruncatedOrFull() {
    byte[] full = new byte[2 * Credential.SIZE_BYTES];
    Arrays.fill(full, (byte) 1);

    assertThatThrownBy(() -> table.restoreImage(full)).isInstanceOf(DecodeException.class);
    assertThatThrownBy(() -> table.restoreImage(new byte[41])).isInstanceOf(DecodeException.class);
  }

  private void setRevoked(String clientId, boolean revoked) {
    table.putEntry(table.getCredential(clientId).withRevoked(revoked).getBytes());
  }
}
