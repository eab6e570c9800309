# A voter refused a candidate whose addition it had missed

**Found.** A simulator seed, recorded in entry 25 and left as a limit. The controller stayed without a leader although a majority ran.

**Cause.** Ratis votes only for members of the configuration in its own log. Raft has no such rule.

**Fix.** `VoteHandler` passes such a request to Ratis under the voter's own id, if the candidate's log and term are later. The stored vote
then excludes every other candidate of that term. If the voter has meanwhile asked for votes in that term itself, it withholds the reply.

**Test.** `VoterProgressTest.shouldVoteForVoterThatWasAddedDuringOwnDowntime`.
