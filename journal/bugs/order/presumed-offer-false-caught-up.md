# A slow phone is `caughtUp` after two members' offers have expired

- **Found by:** `ManyChannelsTest` (simulated), after a model had changed the timing of previews.
- **How it showed:** A phone with 512 channels on an uplink of 250 kbit/s was `current` for 5 s with 0 of 6 saved messages.
- **Cause:** Its requests got no answer for 40 s, so the offers of both peers expired. Two members' offers are evidence, but the second was only presumed from a status,
  since that peer's comparison had not finished either.
- **Fix:** The state stays `unknown` while such a peer is not compared, and another member has announced the same head.
- **Rejected, by reasoning:** taking the presumed offer as evidence. One faulty member could copy a correct one's status and list false heads.
- **Cost:** `caughtUp` waits for that comparison or the messages.
- **Test:** `UnverifiedOfferTest.awaitsComparisonOfPeerWhoseStatusImpliesAnOfferedHead`, which is `current` after 15 s without the fix.
