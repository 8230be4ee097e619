# `post --lines` missed a loss after its last line

Found by the tester of the clients' fixes, a model; c5910364 has it too. The command printed `saved`, and the followers had one of three lines.

**Cause.** [The first fix](lines-saved-after-store-loss.md) checked only between requests. The final wait repeats the last request, which an empty node takes as new.

**Fix.** The earlier lines are checked once more after that wait. **Cost.** One call.
**Test.** `CommandOutcomeIT.linesAreNotSavedIfTheNodeHasLostEarlierOnes`, second case.
