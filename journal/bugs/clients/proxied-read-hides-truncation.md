# Behind nginx, a read that the node had cut off looked complete

- **Found by** a model, as a tester; `clients/proxied_read_hides_truncation` showed a complete 200 with a part of 2,000 messages, after a stop or at a damaged message.
- **Cause.** nginx 1.22 uses HTTP/1.0 towards the node. There the close ends the body, and the node signalled a failure by an orderly close.
- **Fix.** `SO_LINGER` is 0 from the head of such a response until its last part is written. A failure, a stop and a kill then all reset the connection.
- **Rejected.** Refusing streams over HTTP/1.0 would break the default proxy altogether.
- **Cost.** A reset discards the lines that the kernel has not sent. The client resumes from its last cursor.
- **Test.** `ApiServerTest.resetsAnIncompleteStreamWithoutChunks`.
