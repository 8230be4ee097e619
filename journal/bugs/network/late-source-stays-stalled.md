# A source that responded after 30 s was never asked again

Found by a model while reading the download's code.

**Cause.** A timeout expires a peer's offers, and only a delivery restores them. The response to an abandoned request was dropped, and an expired offer gets no request while another peer has the feed.

**Fix.** Such a response restores the offers if other peers offer a backlog. It is not verified, so it does that once for each link and channel, which gives a faulty member no more than a reconnection does.

**Test.** `LateSourceTest`: without the fix, the phone has 1,640 of 10,000 messages 45 s after the fast source has recovered.
