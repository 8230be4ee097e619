# The formats of release 0.2

## Problem

Four features needed a field that no format had: retention, order across channels, conversation order and private
channels. A frame with one extra byte closed its connection, a message had no header, and a head named its message by 32
bits (a collision took 98,000 hashes). The formats were therefore designed once, before any of the features.

## Frames

A type byte, the channel id, a length-prefixed protobuf message, and then the ranges in their own encoding. Putting the
ranges into a `bytes` field would have saved one byte, but protobuf-javalite either copies such a field or returns
read-only buffers, and the payloads are hashed and written from views of the receive buffer. Lists of positions are one
`bytes` field: 26 bytes for each, against 32 as repeated messages (calculated).

## The message header

Each 10 bytes on a 1 KB message add 60 ms to the headline, since the transfer bound counts payload only.

| Option for a dependency | Bytes in a range (calculated) | Verdict |
| --- | --- | --- |
| Channel, sequence, 128 bits of the hash | 26 | About 0.2 s on the headline at 1.3 dependencies a message. |
| One counter for the whole device | 2 | A reader cannot tell whether a gap lies in a channel that it follows. |
| Channel and sequence | 2, with deltas | Wrong after a fork: the old branch satisfies a dependency on the new one. |
| Channel, sequence, 32 bits of the hash | 6 | My first design. A post cannot name a predecessor that is not yet signed, so saving would wait for another channel. |
| Channel, a lower bound on the sequence, 32 bits of (post id, timestamp) (chosen) | 6 | Known when the app posts. The tag orders only an author's own messages, which the author could misorder anyway. |

Headers are encoded as differences within a range. With one dependency and a minute between posts, a header takes under
11 bytes (`MessageHeaderTest`). The hash covers the same encoding with an empty state. The top byte of the hashed sequence
number holds the version, so no message of format 1 has the hash input of one of format 2. The range encoding marks
itself with a zero where format 1 had a positive count, so one decoder reads the segments of 0.1.0.

## Conversation order

It must be the same on every device, so it can depend only on signed fields.

- The timestamp alone puts a reply before its cause whenever clocks differ.
- A Lamport counter interleaves the two sides of a partition by count, not by time.
- A hybrid logical clock (chosen) does both right. But one clock that is decades ahead turns it into a Lamport counter
  for good. Ignoring such a message would break "a reply sorts after what its author had seen". So once the channel's
  clock is over a day ahead, it advances by the time that has elapsed since the newest message.

An author that posts before it has caught up takes the newest clock from its peers' statuses. A member that signs the
largest clock stops the clock; the order then falls back to timestamps.

## Statements

Retention periods, releases and key records all need to be signed, small, replicated by non-members and never pruned. A
control message in the feed would have used a sequence number, which applications would see as a gap. They are one set
for each channel instead.
