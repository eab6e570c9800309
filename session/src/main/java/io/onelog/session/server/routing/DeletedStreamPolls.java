package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import java.util.Deque;
import java.util.List;

/**
 * The polls that were open when a stream with outcomes was deleted. Their remaining replies tell
 * each target which of the last records concerned it, so that it counts no others in a gap.
 *
 * @param interest the last one in the stream
 * @param deadlineNanos when the replies are no longer awaited
 */
record DeletedStreamPolls(
    StreamInterest interest,
    List<PollProgress> polls,
    MessagePageRouter pageRouter,
    long deadlineNanos) {

  void handleReply(Poll.Reply reply) {
    for (PollProgress progress : polls) {
      if (progress.getPoll().pollId() == reply.pollId()) {
        progress.getUnroutedPages().addAll(reply.pages());
      }
    }
  }

  /** Passes one page of the replies, and returns false if there is none. */
  boolean countNextPage() {
    for (PollProgress progress : polls) {
      Deque<MessagePage> pages = progress.getUnroutedPages();
      if (!pages.isEmpty()) {
        MessagePage page = pages.removeFirst();
        // After a page that is lost or has deleted records, no later page of its shard is the next.
        if (progress.isNextPage(page) && page.deletedEndOffset() == 0) {
          pageRouter.countPage(progress, interest, page);
        }
        return true;
      }
    }
    return false;
  }

  /** Moves the targets' positions past the counted pages. */
  void advancePositions() {
    polls.forEach(PollProgress::advancePositions);
  }
}
