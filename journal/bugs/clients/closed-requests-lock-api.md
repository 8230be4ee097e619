# Requests of closed clients lock the API

- **Found by:** A tester, a model.
- **How it showed:** After 512 clients had given up on waiting posts, every call got 503.
- **Cause:** A close looks like a half-close until the response is written.
- **Fix:** At the limit, a new request replaces the oldest whose client has closed its sending side. A closed connection ends its
  post's wait.
- **Cost:** At the limit, a half-closed client can lose its response.
- **Test:** `ApiServerTest#waitingPostsOfClosedClientsDoNotLockTheApi`.
- **Rejected:** By reasoning: answering 202 at a half-close would deny `saved` to every client like `nc`, and covers only posts.
