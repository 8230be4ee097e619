# `queued_channels_false_caught_up` (open)

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A phone on a slow link lacks one large saved post in each of several channels; its only source goes offline after 40 s, and it reports caughtUp in the channels whose post has not arrived. caughtUp=true with messageCount 0, in channels whose saved post was within reach for 40 s.
- **Cause, by reading:** OfferEvidence.recordOffers retains a single source's heads only if Announcer.verifiedMillis shows a delivery in the same channel. A source that delivers in the device's other channels counts as unverified, and its offers are removed with its link.
- **Fix:** None has been tried. The tester proposes: Record verified deliveries for each link, and not for each channel.
- **Test:** The script `storage/queued_channels_false_caught_up`, an expected failure.
