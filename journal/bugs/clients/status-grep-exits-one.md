# `status | grep -q` exits with 1 for a connected node

- **Found by:** The clients tester, a model, as a regression of [the output check](output-failure-exits-zero.md).
- **How it showed:** With `pipefail`, 10 of 10 pipelines failed, because `grep` exited between two writes.
- **Cause:** `System.out.checkError` does not distinguish a closed pipe from a full disk.
- **Fix:** `StandardOutput` ignores a closed pipe for the commands that change nothing. The others still fail, because their
  output may be the only copy of a result. One write for each command was rejected: a long history exceeds the pipe's buffer.
- **Cost:** After a failed write, one more newline is written to get the cause. As in `tail`, the cause is recognized by the C
  library's English message; a translated one gives exit code 1.
- **Test:** `CommandOutcomeIT#aClosedPipeFailsOnlyCommandsThatChangeState`.
