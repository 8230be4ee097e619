# Messages go first, and attachments take turns

Four scripts showed that `BACKGROUND` was only a sort order: a video starved a photo, a get timed out at the full rate, a hung read blocked messages,
and a download took half of a slow link during a catch-up.

## The rule

- `BackgroundRotation` gives each attachment one request in turn. While messages fill the downlink, each 19 bytes of them earn one byte for attachments.
- A download has one silence clock, for the reader's timeout and for the search of further sources. It stops while the download is queued or bytes arrive.
  It pauses and is not reset, because a source that refuses each request would otherwise keep a get open for ever.
- A source that has no measured rate gets one block, and the open blocks cover about 1 s of the downlink.

## What was tried

Simulated, with four sources, a running download and then a backlog of 25 s. The figures are the attachment's bytes during the catch-up, in KB.

| Step | 128 kbit/s | 256 kbit/s | 1 Mbit/s |
| --- | --- | --- | --- |
| The backlog | 400 | 800 | 3,120 |
| The share alone, lifted whenever the budget is underused | 328 | 492 | 360 |
| One block for an unmeasured source, no share lifted under congestion, no duplicates on a full downlink | 145 | 164 | 229 |
| The same after an unrelated change of the timing | 197 | 393 | under 462 |
| The share lifted only for a source above 1 Mbit/s | 197 | 360 | 295 |
| A queue of 1 s | 131 | 197 | 295 |

- The initial window was the first surprise: 590 KB were requested before any rate was known, which is half a minute at 128 kbit/s.
- I blamed the fourth row on `isUnderused`, which is often true on a full slow link. That guess was wrong for this row: a trace showed eight open blocks,
  which the budget counted as 16 KB or 0 for each source. A tester then showed that the condition starves a get beside a slow backlog, so it is deleted.
- A fixed read timeout of 2 s would refuse for ever on a disk whose reads always take 3 s, so the timeout follows the last read.

On real processes, the backlog at 256 kbit/s took 43 s beside a download, before the last two steps; alone it takes 33 s.

## What remains

At 64 kbit/s with a queue of 1 s, links time out and blocks are requested again: one simulated get received 1.9 times its size.
