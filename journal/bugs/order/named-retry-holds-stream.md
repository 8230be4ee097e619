# A post that names a retry's draft is held until its author returns (open)

- **Found by:** Random history 1000000008149 (`held_back`, simulated).
- **How it showed:** A device stream had the original of a retried post, and held the author's next, saved posts in another channel.
- **Cause:** After the loss of its store, the author retried a post. The draft has another tag than the original, and the next post named it. The author replaces
  the draft, and signs the release that tells readers so, only once its feed is known to be complete. Its comparison was not conclusive, and it left before the timeout of 10 s.
- **Rejected, by reasoning; no fix was built:** A release as soon as the original arrives. It fixes the preceding sequence number for good, so later parts
  of the recovered feed could follow their successor. Delaying the next post instead makes one channel's saves wait for another's holders.
- **Test:** `CrossChannelEvidenceTest#deviceStreamDeliversSuccessorOfARetryWhoseAuthorStaysOffline`, an expected failure. In it, offline holders keep the retry a draft.
