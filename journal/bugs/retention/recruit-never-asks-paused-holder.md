# A recruit did not ask a retiring holder about a pruned floor

- **How it showed.** `retire` needed over 30 s in 2 of 9 runs of `retire_paused_counts_pruned_holders`. Eight more real runs took 18 to 28 s, 41 s and 58 s. Nothing was lost.
- **Cause.** A recruit polled about the feed's latest head. The paused holder lacked it and answered without a vote, so the pruned peers decided the floor.
  Any answer counted as a consultation, and the poll about the holder's own head, which had begun before the floor, was discarded. Only a new peer or 300 s led to another poll.
- **Fix.** After a poll has added a floor, each peer that lacked a vote on one of its positions is consulted again.
- **Gain.** In a simulation of that fleet with link delays of up to 700 ms, 430 of 600 seeds needed 77 to 321 s. Now all need at most 27 s, and 9 of 9 real runs of the script retire in time.
- **Left.** The first 15 s are the time for which `CopyTracker` expects an acknowledgement from the pruned peers.
- **Wrong guess.** I expected a second such timeout, or the replica's timeout for refused acknowledgements.
- **Test.** `PolicyChangeRetirementTest.recruitAsksThePausedHolderAboutAFloorThatItHadNoVoteOn`; four of its five cases failed before.
