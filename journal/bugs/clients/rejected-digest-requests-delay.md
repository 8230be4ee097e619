# Rejected digest requests delay caughtUp

- **Found by:** A tester, a model.
- **How it showed:** A device needed a minute among six followers whose `fetch` threw.
- **Cause:** A failed step sent nothing, and the requester waited 10 s for each peer.
- **Fix:** The answer is the new step `REJECTED`. A digest's `Error` is caught like its exceptions.
- **Cost:** One step in the wire format.
- **Test:** `ApplicationDigestTest#rejectedRequestsDoNotDelayTheCatchUp`.
- **Rejected:** By reasoning: `ABSENT` leads to a notice, a query and the same request again, in a loop.
