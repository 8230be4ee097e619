# A post during an undetected outage reached a removed member

Found by a tester, a model, on c5910364. A phone posted 0.5 s after losing its network. A member was removed 30 s later, and read the post when the phone returned.

**Cause.** `DraftEncryptor` cached "compared" until every peer was suspected, which takes 3 to 19 s. The draft was encrypted at once,
and a ciphertext is final even if it never left the device. Four more bugs came from trusting a comparison that was older than the draft.

**Fix.** `RosterCheck`: every responsive peer, and at least one, must finish a comparison that this device opened after the draft existed.
The check begins only after 8 s of unbroken connection (`OnlinePeriod`). The cached flag and the branch without peers are gone, so waiting drafts
count as a stall and recruit replicas.

Choices:

- 8 s, where the design had 10. The default wait of a post is 10 s, so a program that posts right after its start still gets `saved`.
- No shortcut where the author or a peer is the administrator. It can have missed an appointment or a revocation.
- Repeated comparisons of statements moved from the bulk lane to the live lane. By reading, a running catch-up could starve them.
- A peer that has let one request time out is not awaited again. Otherwise one faulty peer would cost 30 s for each batch.

**Cost.** A round trip to the slowest responsive peer for each batch of private posts, and 8 s after each start, outage or suspension.
A device whose connections all last less than 8 s sends no private post. A carrier that is first reached after those 8 s comes too late.

**Test.** `RosterCheckTest.postDuringAnUndetectedOutageWaitsForTheCarriers`. `PrivatePostTest.keyGoesFirst...` dropped all statement frames, which now
stops encryption altogether; its filter removes only the statements from them.
