# Attachments: self-verifying blocks, and holders in a chain

**Problem.** A trial as a new user had to cut a 3 MB photo into 48 messages. Every follower downloaded it, the author's next alert waited 17 s in
the device stream, and a 40 MB drawing filled the outbox. Saving large posts cost 2.2 to 3.9 uploads, since each holder fetched from the author.

The rejected options were judged by reasoning unless they have a figure.

## Verification

| Option | For | Against |
| --- | --- | --- |
| A list of chunk hashes, fetched first | 0.1% overhead | One more round trip and a second kind of download. Its damage loses the whole copy. |
| A range proof in each response | About 0.4% | Partial copies must store and track inner nodes. |
| **Each chunk stored with its own path** | No state at all: a scan gives the set of intact blocks, after any crash. Damage stays local. | 0.4% at 300 KB, 1.2% at 100 MB |

Chunks have 32 KiB. At 16 KiB the paths of 100 MB cost 2.5%, which leaves little room under the target of 90% of a link.

The tree covers the ciphertext, so holders verify without the key. GCM is redundant for integrity, but turns a mistyped key into an error instead of wrong bytes.
Every read verifies again, so a cached copy needs no sync and a file needs no checksum.

The role is in the file's name, because promise 1 allows a holder to lose its other files. Only the list of an own attachment's holders is in `state`; without it the author asks again.

## Saving with one upload

| Option | Against |
| --- | --- |
| The author sends to three neighbors | Three uploads |
| The author picks three, which fetch from one another | They are rarely linked, and each link needs a ticket. |
| **A chain, in which each member picks the next** | Receipts pass through others, so they are signed. |

`Placement` is the same class at the author, in the chain, after a revocation and in a retirement. All its state is soft: the requester repeats its request every 2 s.
The timeout is 15 s for each holder that a delegate must supply, so the member next to a fault reacts before the author uploads again.

## Finding a holder

Holders register under one derived scope for each *channel*. One for each attachment would fill the directories' 131,072 entries and make the discovery of channels inconclusive.
A reader does not carry that scope: only a component's root visits archives, and it may want another attachment. `HolderVisits` searches without carrying.

That search alone was the first design, and missed the target by far: a busy channel has dozens of holders, of which three have the photo, and each visit costs a handshake.
Ranking delegates alike on all devices was meant to keep the holders few. It was not enough.

| Option | Open, p99 | Handshakes in 100 s | Fetched bytes |
| --- | --- | --- | --- |
| Neighbors, then the directories | 8.7 to 10.4 s; 8 to 20 opens never ended | 37,000 to 42,000 | 1.50 to 1.74 GB |
| **Neighbors, then distance vectors among the channel's laptops, which fetch as proxies** | 0.92 to 0.98 s; all ended | 560 to 900 | 2.08 to 2.43 GB |
| No photos | | 430 to 750 | |

Simulated `steady`, 2,000 devices, seeds 4301 to 4303, about 5,000 opens each, within 30 s of the post. With opens within 2 s the p99 fell from 5.6 to 6.0 s to 2.0 to 3.9 s,
but that of saving rose from 1.6 to 1.8 s to 2.3 to 5.0 s, because proxies and readers share the holders' uplinks with the chain.

| Rejected by reasoning | Against |
| --- | --- |
| Laptops prefetch every photo | 30 times the channel's message traffic on each laptop |
| Pulling along the broadcast tree | Every photo passes the root's uplink. |
| Holders announce each photo | Costs as much for photos that nobody opens, and does nothing for old ones. |
| A flood that returns a route, and then a link | A handshake and a punch for each open |

## Retention

A run of `LogPruner` passes its clock and the periods to `AttachmentPruner`, which stores one record for the attachments that the run sees first.
A record for each attachment would put up to 100,000 keys into `state`. A file's modification time is a wall clock, which no deletion may trust.

Sending the policy with the pin was rejected: such a holder would never hear of an extension, and would delete saved content.

## Tests

Two builds with several mutations each showed that the tests notice a missing sync, block verification, receipt verification, quota, route, holder search, revocation check and pruning.
A wrong guess that a test caught: `FollowedChannels.getPriority` reports an on-demand channel as paused, so such a device still pinned.

## Costs

- Proxies add 40% to the fetched bytes. The flood costs about 7,000 frames of 48 bytes for each photo, which is 2% of its transfers.
- A laptop that is a holder refreshes its registration at both directories about every 14 s, even if it has no archived log.
- Every node lists `store/attachments` at its start, and loads the attachment classes.
- A member's first pin in a channel changes its archive id, so the carriers of its archived logs visit it once more.

## Readers that open a photo at once

A trace showed each holder uploading five to ten copies of a photo, which takes 1.2 s at 20 Mbit/s. Its clients all asked for the same chunks in the same order,
so they had nothing to give one another. Simulated `steady`, 2,000 devices, seed 4351, 50 s, 2,024 opens at the arrival of their posts; one run each:

| Option | Open, p50; p99 | Save, p50; p99 |
| --- | --- | --- |
| Before | 1.43; 2.42 s | 1.63; 2.42 s |
| Eight times the weight for a holder's requests | 1.39; 2.47 s | 1.49; 2.27 s |
| That, and a random order with a mask of the stored chunks | 1.23; 2.04 s | 1.37; 2.10 s |
| That, and one chunk for each request | 1.19; 1.83 s | 1.37; 1.85 s |
| The last without the weight, and holders offer nothing for 0.7 s or until the photo is saved | 1.24; 2.16 s | 0.75; 2.39 s |
| **The random order with single chunks, without the weight** (seed 4362) | 1.11; 1.74 s | 1.31; 1.98 s |

The guess that the chain only needs priority was wrong: the holders' fan-out is the limit. The order is still nearly sequential while the holders themselves
receive the chunks in order.

## Holders after a change

| Problem | Choice | Rejected by reasoning |
| --- | --- | --- |
| A holder without the log never pruned. | It asks for the signed policy in each run, and remembers the highest version. It deletes only on that run's answer. | An empty archive for each channel would be visited by every root. Carriers that push the policy would each visit the holders. |
| After the author had deleted its copy, a revoked holder stayed. | The author keeps the list of holders. The new holder fetches from the others. | Holders that place their pins again after each revocation would multiply the copies. |
| A limited device kept its pins. | The handover of a retirement, and then a deletion | |
| A phone with an attachment registered every 11 to 16 s. | Every 60 to 90 s, marked by an even archive id. A stale route lasts that long too. | Without any registration, a phone that is the last holder could not be found. |

In ten resting minutes of virtual time a phone sent 86.3 KB without an attachment. With one it sent 98.6 KB before, and 89.1 KB now.
