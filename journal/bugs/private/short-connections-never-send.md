# Short connections never sent a private post

- **Found by** a tester, a model (`access/short_connections_never_send_private_post`). The post was `stored` after twelve connections of 6 s.
- **Cause:** `RosterCheck` required 8 s of one connection.
- **Fix:** the time online since the draft adds up, across restarts. A shorter connection must have lasted 2 s, and a carrier beyond the LAN must answer.
- **Cost:** a carrier that only links after 2 s in every connection cannot report a removal. One state write for each 500 ms of the wait.
- **Test:** `ReadablePostTest#shortConnectionsAddUpToARosterCheck`, and `ShortProcessSteps` in the random histories, which fails 2 of 24 seeds without the fix and 0 of 40 with it.
