# A half-close truncates a long response

- **Found by:** The clients tester, a model.
- **How it showed:** A client that had closed its sending side and read a second later got 46 of 100 messages.
- **Cause:** `strace` showed it: Netty 4.2.21's epoll transport removes a socket from epoll when it has no interest left, as after
  the end of the input. The first stalled write then calls `EPOLL_CTL_MOD`, gets `ENOENT`, and closes the connection.
- **Fix:** The API uses Netty's NIO transport. No other socket allows a half-close.
- **Cost:** Not measured.
- **Test:** `ApiServerTest#completesAResponseThatStallsAfterAHalfClose`.
