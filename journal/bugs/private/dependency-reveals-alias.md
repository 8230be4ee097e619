# A carrier can match an alias to its private channel

[Fixed](../../decisions/encrypted-private-dependencies.md) after the attempt below. A reader of the code, a model, found it. No name, key or plaintext is disclosed.

- **Cause:** a dependency on a private post has that post's sequence number and tag. The tag is a hash of the post id and the timestamp, which a carrier sees.
  The documentation claimed that such a dependency shows only a post in some private channel.
- **Attempt:** `Publisher.applyAliases` masked the tag. The test below then passed, but the device stream of a member with the unchanged reader delivered 1 of
  the 2 saved posts. That reader stands in for the releases d823aec and c5910364, which were not run. The change was undone.
- **No compatible fix exists:** those readers keep an author's order only if the header has the alias and the plain tag, which is all that the match needs.
  With another tag they hold the open post, and with another alias they deliver it out of order.
- **What a fix needs:** a new header with encrypted dependencies, and the upgrade of every member first. Masking alone is not enough: a carrier sees the author and
  the time of each private post, and the alias first appears in that author's next open post. Signed history would still match.
- **Test:** `PrivateKeyDurabilityTest#carrierCannotMatchAnAliasToItsChannel`, expected to fail.
