# The Chat example misorders an author during a catch-up

- **Found by:** The clients tester, a model (`clients/chat_several_authors_out_of_order`).
- **How it showed:** One author's messages were printed as 215, 216, 204, ..., 214, 217.
- **Cause:** Before the first page, Chat printed the stream's last 50 messages ahead of a new one. A catch-up appends author by author, so the page then added older ones.
- **First attempt:** New messages waited up to 5 s for the first page. That caused [another bug](chat-slow-catch-up-prints-all.md).
- **Fix:** Ahead of an author's first new message, Chat prints only that author's part of the newest page. All of its earlier messages have
  arrived by then, so the final page adds none. That page leaves new messages to the stream.
- **Cost:** One page read, and up to 50 further earlier messages, for each author that posts during the catch-up.
- **Test:** The script, which `.ci/run` runs.
