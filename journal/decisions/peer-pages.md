# Pages from peers

## Problem

A page had no byte limit, each read sent its own request, and the timeout counted whole frames, although one frame can need longer than the timeout.

## Decisions

- **A byte limit.** The holder stops at the message that reaches it, and the reader computes the same sum. So the response needs no flag for a cut page, and an old
  holder's longer page is still read correctly.
- **Shared requests.** Reads of one page share requests, but never one that was sent before the read began: a complete page would lack a post that was in reach.
- **Repeats.** Remembering served retries for each channel could lose a post, for a second reader whose peer never showed the retry. The ids are kept for each `next` instead. Where two readers reach the same `next`, only their common ids stay.
