# nginx held back server-sent events

- **Found by** a model, as a tester: no event arrived through a default nginx in 12 s.
- **Cause.** nginx buffers a response unless it has `X-Accel-Buffering: no`.
- **Fix.** A followed stream has that header. It was not run through nginx again.
- **Test.** `ApiServerTest.asksAProxyNotToBufferAFollowedStream`.
