# The Chat example prints a whole backlog after one new post

- **Found by:** The tester of the network and library fixes, a model (`clients/chat_slow_catch_up_prints_all`).
- **How it showed:** On a slow link, Chat printed 7,788 to 9,529 of 12,000 earlier messages.
- **Cause:** The first fix of `chat_several_authors_out_of_order` printed the first page after 5 s, and took every later offset for a new message.
- **Fix:** That timeout is gone; see [the second fix](chat-several-authors-out-of-order.md), which also has the cost.
- **Test:** The script, which `.ci/run` runs.
