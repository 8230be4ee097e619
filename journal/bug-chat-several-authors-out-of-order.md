# The Chat example misorders an author during a catch-up

- **Found by:** The clients tester, a model (`clients/chat_several_authors_out_of_order`).
- **How it showed:** One author's messages were printed as 215, 216, 204, ..., 214, 217.
- **Cause:** Before the first page, Chat printed the stream's last 50 messages ahead of a new one. A catch-up appends author by author, so the page then added older ones.
- **Fix:** Chat prints nothing of the stream before the first page. New messages wait for that page, which is printed at the latest 5 s after the first of them.
- **Cost:** Those 5 s, on a device that is still catching up.
- **Test:** The script, which `.ci/run` runs.
