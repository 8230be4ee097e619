# Lines are reported saved after the loss of the store

- **Found by:** The clients tester, a model.
- **How it showed:** `post --lines` exited with 0, although the node had lost its earlier lines.
- **Cause:** Only the last request was awaited.
- **Fix:** After each request, the command checks that the node still knows the previous one's last post.
- **Cost:** One more call for each request, without `--key`.
- **Test:** `CommandOutcomeIT#linesAreNotSavedIfTheNodeHasLostEarlierOnes`.
