# A read error dropped a post's dependency on another channel

- **Found by** the fixer of private channels, a model, in random history 1000000000007 (simulated).
- **Cause.** An own head whose message was unreadable was left out of the frontier, which was then recorded as complete.
- **Fix.** A fetched head needs no read. For another unreadable head, the recorded frontier stays, and the next post reads again.
- **Test.** `LostPostTest`.
