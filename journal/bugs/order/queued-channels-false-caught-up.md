# `queued_channels_false_caught_up`

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A phone on a slow link lacks one large saved post in each of several channels; its only source goes offline after 40 s, and it reports caughtUp in the channels whose post has not arrived. caughtUp=true with messageCount 0, in channels whose saved post was within reach for 40 s.
- **Cause:** OfferEvidence.recordOffers retains a single source's heads only if Announcer.verifiedMillis shows a delivery in the same channel. A source that delivers in the device's other channels counts as unverified, and its offers are removed with its link.
- **Fix:** `Link` records the last verified delivery of any channel's backlog, and `OfferEvidence` counts it in every channel of that link.
  The timeout of 3 minutes also runs from that delivery, so a long queue of channels does not end it.
- **Cost:** A faulty source that has delivered in one channel can delay `current` in the others too: by 3 minutes after its last delivery
  while no other peer is current, and by an hour online if it leaves.
- **Test:** The first two of `UnverifiedOfferTest`, and the script `storage/queued_channels_false_caught_up`.

## What stays open

A sole source that delivers nothing in any channel (its disk has been unreadable since its start, or it leaves too early), or nothing more for
3 minutes. Promise 2 asks both that an unverifiable announcement expires, and that `caughtUp` is false while a saved message is missing.
Take a correct source that stalls, and a faulty one that sends the same frames for a head that does not exist. The follower's input is identical, so it
either waits for ever in the second run, or is wrong in the first. Any finite timeout only moves that point. A frame that says "my disk is
unreadable" is as unverifiable as the head. An attempt without the expiry is in [journal/bugs/order/failing-disk-caught-up.md](failing-disk-caught-up.md).
`UnverifiedOfferTest` has an expected failure for the unreadable disk, and one for the stall.
