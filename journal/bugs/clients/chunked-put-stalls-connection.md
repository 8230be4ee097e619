# After a chunked upload, the node never read the connection's next request

- **Found by** a model, as a tester; `clients/chunked_put_stalls_connection` showed it within 2 to 11 uploads. `baltic attachment put` exited with "Read timed out" for a saved attachment.
- **Cause.** `RequestBody` stops reading while 512 KiB are buffered. If the same read had the last chunk, the body had ended, and nothing resumed reading.
- **Fix.** The last part resumes reading. The finder suggested the end of the response, but a waiting put must notice its client's close before that.
- **Test.** `RequestBodyTest`.
