# A carrier can match an alias to its private channel

A reader of the code, a model, found this. It is confirmed by reading only, and is not fixed. No name, key or plaintext is disclosed.

- **Cause:** a dependency on a private post has that post's sequence number and tag. The tag is a hash of the post id and the timestamp, which a carrier sees.
  The documentation claimed that such a dependency shows only a post in some private channel.
- **Rejected, by reasoning:** masking both under the channel's name. A carrier also sees the author and the time of each private post, and the alias first
  appears in that author's next open post, so the match remains. Earlier builds could not resolve the masked values, and would hold or reorder messages.
