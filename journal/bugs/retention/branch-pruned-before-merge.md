# A branch was pruned before its merge

- **Found by** random history 31070353 (simulated). New followers got an author's shorter branch after its next post.
- **Cause.** The author had pruned both branches, so that post named neither, while a peer still served them.
- **Fix.** `UnmergedBranches` stores the heads of a fork until a post names them.
- **Cost.** One small value in the device's state for each forked feed. A reader that lacks the branch fetches it, or its floor, before that post.
- **Test.** `PrunedOwnPostTest`. The seed passes with the change, but its timing differs, so only that test shows the fix.
