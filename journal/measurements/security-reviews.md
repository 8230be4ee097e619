# Security reviews

Model-reviewed, by a model that wrote none of the code. The method was reading only: no finding was reproduced, and this
is no substitute for an external audit. Each finding went to the code's author. The tables give the state that was read;
later commits may have fixed them.

## The transport (8c3aa69), against RFC 9000 and RFC 9001

No fault was found in these properties:

| Property | Why it holds |
| --- | --- |
| Authentication | TLS 1.3 requires both certificates. Each must equal its own re-encoding, and carries the device's signature of the TLS key, under a separate prefix. The peer is verified again before keys are exported. |
| Ticket binding | The peer must be the ticket's. The exporter's context is the connection id, which has the nonce and the direction. The id is not in the transcript, so a spliced handshake can complete, but carries no frame. |
| Nonces and key limits | One counter numbers all packets of a direction. A key protects 2^23 packets. Failed decryptions are not counted; the limit of 2^52 is out of reach. |
| Replay | Numbers are checked after decryption, and forgotten ones count as received. There is no early data. |
| An acceptor's amplification | At most three packets answer one padded HELLO. |
| Memory | Connections, handshakes, paths, reordered chunks, send queues, relays and tombstones all have limits. |

The findings all concern availability:

| Finding | Proposed remedy |
| --- | --- |
| One member, even a revoked one, can hold all 1,024 inbound TCP connections of a contact. | A limit for each member. |
| Path probes are not padded (RFC 9000, 8.2.1). A better-ranked path that drops full packets is selected, and kept while it answers probes. | Pad them to 1,200 bytes. |
| One invalid REPLY fails a dial on all its candidates. A node of another deployment at a contact's stale LAN address can answer first each time. | Drop only that candidate. |
| A dialer takes the source of REPLY as its path without a challenge. A spoofed 9-byte punch with a link's id draws 6 s of 1,200-byte HELLOs. | One HELLO for each punch on a learned path. |
| One address can occupy all handshake slots, and so delay joins. | A limit for each address. |
| Headers are not protected, and ids are constant. An observer can track a link, abort its handshake, divert its relay or, on the LAN, attract it by forwarding its probes. | Document it. Most of this applied to 0.1.0. |

## Private channels (before their first commit to main)

No fault was found in these properties:

| Property | Why it holds |
| --- | --- |
| Grants | HPKE's `info` is the epoch id, which covers the creator, the scope and the key's commitment. A recipient checks the commitment, and public keys are signed by their devices. |
| Nonces | A nonce is an HMAC of the context and the plaintext under a device's secret, so a restored disk repeats one only for the same plaintext. |
| Rotation | A key is used only if its scope equals the known removals and revocations, and a present member created it. The scope travels with the key. |
| Plaintext | The name alone makes a channel private. Posts are sealed before the outbox, and digest steps before the protocol. |

| Finding | Proposed remedy |
| --- | --- |
| A replaced administrator's new statements still count. It can remove members, list devices whose posts are then delivered, and force rotations until every quota is used. | After an appointment, ignore earlier administrators. |
| One false grant stops a stream permanently, and a member can publish it after its removal. A present member's false grant also suppresses the correct ones. | Ignore the signer of a grant that fails; wait only for grants of present members. |
| A device whose whole data directory is restored from before a removal encrypts under the old key until it learns of it again. | Document it. |
| A scope names a revoked device only if the author has its addition. Another member, which lacks the revocation, may grant it the key. | Document it. |
| A post id reveals 24 of the 64 bits that blind its payload hash. With 2^40 hashes, a carrier refutes a wrong guess with probability 1/e. | An HMAC under the full secret. |

## Second reading of the fixes

The transport (2acf889) limits each member's TCP connections, pads a probe before it moves to a better path, and answers
a punch with one HELLO. Its other findings remain.

In private channels, an appointment now replaces the whole roster, and an epoch's creator counts only its own grants. A
reader ends the wait after a false grant with `releaseHeldMessages`. The restore and the revocation cases are documented.
One further finding went to the author: an appointment's version derives from versions that the replaced administrator
chose. At `Long.MAX_VALUE - 1`, every later removal would succeed and be ignored.
