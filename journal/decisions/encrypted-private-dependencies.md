# Encrypt dependencies on private channels for each message

A header named its author's last post of a private channel by a constant alias, a sequence number and a tag. A carrier of both channels
[matched the tag](../bugs/private/dependency-reveals-alias.md), and could then follow that channel's activity from any other.

| Option | Result |
| --- | --- |
| Keep the alias, and mask the tag and the sequence number | Rejected by reasoning. The first open post after a private one advances exactly one alias, so one observation identifies it for good. |
| Encrypt each entry deterministically | Rejected by reasoning. It compresses well, but one ciphertext vanishes when its successor appears, which chains them into an alias again. |
| A random ciphertext for each entry, found by trial decryption | Rejected by counting. A reader with 30 private channels needs 900 MACs for an author with 30. |
| One keystream for each channel and header, whose first word is the entry's id | Chosen. A reader computes one HMAC for each private channel that it knows, and looks the id up. |

The keystream is HMAC-SHA-256 under the channel's name, over the author, a nonce and an index for the branches of a forked feed. The author's signature
authenticates the header, so the entries need no tag of their own. The nonce is derived from the post, because a post that is signed again after damage must be
the same message. Saved lengths are encrypted likewise, in headers and in statements, since a length also identifies a feed.

Drafts, the outbox and the author's state keep the aliases. `FrontierChain` encrypts just before signing, and each reader of a signed header decrypts
first. So the stored drafts and the signed history of earlier releases need no migration.

## Costs, counted and not timed

- A header with a private entry has a nonce of 10 bytes, and each entry grows by up to 4 bytes to 17. Inherited entries no longer compress across a range:
  an author who has posted in 30 private channels adds about 520 incompressible bytes to every post. If that shows in a workload, inherit them in fewer headers.
- An author computes two HMACs for each private channel and post. A reader computes one for each of its own, twice, and only for a message that directly follows a private
  post, carries a private length, or is the first above a floor.

## What remains visible

The number of private channels in which an author has posted, and that some of them have advanced since the previous post. A member that knows a private
channel's id can test whether a statement of saved lengths applies to it. Headers of earlier releases keep their aliases.
