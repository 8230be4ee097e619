# The search for a fork repeats forever below its peers' floor

- **Symptom.** A device stayed `behind` by one message of a forked feed, and held the author's post in another channel (random history 88700280; I of the
  [closing runs](../../measurements/closing-runs.md)). It sent 375 floor polls in 95 s.
- **Cause.** The device had messages 1 to 3 and one branch; its peers had pruned 1 to 3 and held the other. `ForkResolver` asked for 7, 6 and then 1, which each peer refused
  as pruned. That dropped the offer. The poll found a floor that the log already contained, so it added none, and the search began again at 7.
- **Wrong guess.** That the peers had pruned the other branch. The frames showed that they held all of it.
- **Rule.** A refusal is a lower bound of the search, which bisects above it. The offer is dropped only when no span is left between the refused and the detached ones.
- **Rejected, by reasoning.** Starting the search at the polled floor: each refusal would cost a poll, and peers have different floors.
- **Test.** `HistoryBelowFloorTest#fetchesBranchThatForksAboveFloorOfItsHolder`: four cases, seen to fail. The seed is in `RandomHistoryTest`.
