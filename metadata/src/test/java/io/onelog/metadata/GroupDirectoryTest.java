package io.onelog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupDirectoryTest {
  @ParameterizedTest
  @CsvSource({"abc, abc, ''", "abcde, bd, ace", "bd, abce, d", "ab, '', ab", "'', ab, ''"})
  void shouldListAbsentGroups(String oldIds, String newIds, String expectedIds) {
    assertThat(createDirectory(oldIds).listGroupsAbsentFrom(createDirectory(newIds)))
        .isEqualTo(createDirectory(expectedIds).getGroups());
  }

  /** Each character of {@code groupIds} is one id. */
  private static GroupDirectory createDirectory(String groupIds) {
    return new GroupDirectory(
        groupIds.chars().mapToObj(Character::toString).map(GroupInfo::createEmpty).toList());
  }
}
