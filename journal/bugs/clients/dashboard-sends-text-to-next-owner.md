# The dashboard sent queued text to the port's next owner

- **Found by** a model, as the limit of [the token's fix](dashboard-sends-permanent-token.md). Another model found the pasted URL while fixing it.
- **How it showed:** A program on a stopped node's port received a post's text, and each retry if it repeated the node's status. A pasted URL with another port gave it the restarted node's valid token.
- **Cause:** The node authenticated the page, but the page did not authenticate the node.
- **Fix:** The page never sends the last part of its token, and expects the whole from `/v1/dashboard-token` before each poll and each request with a body. It refuses a pasted URL of another origin.
- **Cost:** One more round trip for each poll, post and upload.
- **Limits:** A program that takes the port between the check and the post gets that post. Other requests, which name channels and attachments, rely on the last poll.
  A reload runs the next owner's script, which can read the tab's storage; that has no text of a private channel.
- **Test:** `DashboardTokenIT.nextProgramOnThePortGetsNoQueuedTextAndNoTokenOfTheMovedNode`
