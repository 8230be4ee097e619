# Private channels

## Problem

In 0.1.0 any member could follow any channel, and replicas stored its plaintext. Devices are mostly offline, lose
`store/`, and change rosters concurrently. docs/private-channels.md has the design.

## Options

These were decided by reasoning; only the chosen design was built.

| Option | Why not |
| --- | --- |
| MLS | Its commits need a total order, and its forward secrecy prevents giving the history to an added member or a restored device. |
| The administrator makes all keys | A revocation would rotate nothing while it is offline. |
| One key for each author | n² grants for each rotation, against n. |
| One roster statement | An administrator with a stale copy would undo removals. Each member has its own statement instead. |
| An epoch names only a roster version | Statements arrive in any order, so a member could grant the new key to the removed device. The epoch lists its exclusions. |
| A random nonce, or one keyed by the epoch | A retry after a lost store and a rotation would be a second message. The nonce is keyed by the device. |
| Skipping a message whose key is missing | A gap in the stream. Streams wait instead, at the price that one missing key delays a whole channel. |
| An alias keyed by an epoch | Readers would need the key before they could order other channels. It is keyed by the name, which has 128 secret bits. |

The first design assumed that statements reach a peer before the message. They take a comparison, and so arrive later:
a post could have been saved without its grants. Sending and acknowledgements now wait for an equal statement hash. A
signer that exceeds its quota can keep hashes different, which delays saving in that channel.

## Review

A second model read the key handling. It found no fault in the use of HPKE, the nonces or the rotation, and these six:

| Finding | Outcome |
| --- | --- |
| A replaced administrator could still remove members and force rotations. | The appointment now holds the whole roster. |
| An administrator could sign a version that overflowed its successor's. | Versions are bounded within a term. |
| A false grant stopped a stream permanently. | Partly fixed: a grant to the reader itself no longer counts, a creator trusts only its own grants, and `releaseHeldMessages(author)` skips. A timeout was refused, because it would skip real messages while their key holders are offline. |
| The payload bits of a keyed post id were protected by only 40 secret bits. | They are an HMAC now. |
| A restored whole data directory forgets removals. | Documented. |
| A revocation excludes only a device whose addition the author has. | Documented. |

## Cost

Real nodes in one process on loopback, 32 shared cores at a load of about 30, `scripts/MeasurePrivateChannel.java`:
50,000 messages of 200 bytes, four alternating runs, in milliseconds.

| | Open | Private |
| --- | --- | --- |
| Follow, catch up and read | 385, 365, 321, 340 | 1,024, 451, 2,115, 1,313 |
| Read again | 32, 23, 25, 25 | 343, 314, 349, 345 |

Decryption adds about 6 µs for each message. The private catch-up includes the new member's key exchange; its variance
was not investigated. Compression: 256 such payloads (slices of this repository's documents) take 83 bytes each under
Zstandard level 6, and an envelope takes 244. Payloads are not compressed before encryption, since sizes would then
reveal content.
