package io.onelog.simulation.check;

import io.onelog.simulation.history.Event;
import java.util.HashMap;
import java.util.Map;

/** No coordinator forgets what an earlier one has told a member. */
final class SavedGroupChecker extends Checker {
  private final Map<String, Integer> refusedGenerationsByMemberId = new HashMap<>();

  SavedGroupChecker() {
    super("saved-group");
  }

  @Override
  public void onEvent(Event event) {
    switch (event) {
      case Event.GenerationRefused refused ->
          refusedGenerationsByMemberId.put(refused.memberId(), refused.generation());
      case Event.GenerationJoined joined -> {
        int refusedGeneration = refusedGenerationsByMemberId.getOrDefault(joined.memberId(), 0);
        require(
            joined.generation() > refusedGeneration,
            joined,
            " follows the refusal of generation=",
            refusedGeneration);
      }
      case Event.AssignmentEpochRefused refused ->
          require(false, refused, " although the member has kept its partitions");
      default -> {}
    }
  }
}
