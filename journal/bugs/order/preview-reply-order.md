# Preview reply order

- **Found by** a tester, a model. A reader replies to a previewed message whose author's clock was ahead, the source goes
  offline, and the reply sorts before that message in every device's history.
- **Cause:** ConversationClock observes only headers that Channel.appendRange has stored. A preview is shown but not stored, so the reply's
  clock rests on FeedWriter.findNewestHeader, that is on the unsigned reports of the peers that are linked when it is signed (the highest of
  several is disregarded).
- **Fix:** The conversation clock observes previewed messages. It is not stored, so a restart before the reply is signed still loses it.
- **Cost:** None.
- **Test:** `BacklogEvidenceTest#sortsReplyAfterAPreviewedMessage`, and `scripts/bugs/order/preview_reply_order.py`.
